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

#[test]
fn a_new_row_keeps_the_settings_that_its_addresses_had() {
    let customers = "customer,prefix,host_pps,host_bps,syn_pps,customer_pps,note\n\
                     acme,198.18.0.0/15,100k,1G,,,\nacme,198.18.0.0/16,300k,3G,50k,9M,call first\n";
    let cluster = Cluster::start(BINARY, Spec { customers: customers.into(), ..Spec::default() });
    cluster.succeed(&["customer", "set", "acme", "198.18.0.7", "host_pps=900k", "syn_pps="]);
    let shown: serde_json::Value =
        serde_json::from_str(&cluster.succeed(&["customer", "--json", "show", "acme"])).unwrap();
    let host = serde_json::json!({"prefix": "198.18.0.7/32", "host_pps": "900k", "host_bps": "3G"});
    assert!(shown["rows"].as_array().unwrap().contains(&host), "{shown}");
}
