use floodwall_testkit::{Cluster, Spec};

use crate::{BINARY, refusal};

#[test]
fn a_command_that_cannot_do_all_that_it_was_asked_says_so() {
    let customers = "customer,prefix,host_bps\nacme,198.18.0.0/24,1G\nacme,198.18.1.0/24,\n".into();
    let cluster = Cluster::start(BINARY, Spec { customers, ..Spec::default() });
    let (code, error) =
        refusal(&cluster, &["customer", "set", "acme", "198.18.0.0/24", "prefix=198.18.2.0/24"]);
    assert!(code == Some(2) && error.contains("a row keeps its prefix"), "{error}");
    for words in [["rules", "show", "history"], ["rules", "withdraw", "review"]] {
        assert_eq!(refusal(&cluster, &words).0, Some(5), "{words:?}");
    }
    let (code, said) = refusal(&cluster, &["customer", "set", "acme", "*", "host_bps=500M", "host_pps=90k"]);
    assert!(
        code == Some(0)
            && said.contains("1 of this customer's 2 rows, such as 198.18.0.0/24, override host_bps"),
        "{said}"
    );
    assert!(!said.contains("override host_pps"), "{said}");
}
