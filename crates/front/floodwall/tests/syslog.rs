//! The syslog hook, with rsyslog as its server.

use std::fs;
use std::io::Write;
use std::process::{Child, Command, Stdio};

use floodwall_testkit::{Cluster, Ports, Spec, eventually};

const CUSTOMERS: &str = "customer,prefix,host_pps\n\"Caf\u{e9} \"\"x\"\" by=\\\",198.18.0.0/16,200k\n";

struct Rsyslog(Child);

impl Drop for Rsyslog {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
#[ignore = "needs rsyslog, rsyslog-gnutls and openssl"]
fn rsyslog_gets_the_chosen_events_over_each_transport_also_those_from_while_it_was_down_and_the_leader_changed()
 {
    let mut cluster = Cluster::init(
        env!("CARGO_BIN_EXE_floodwall"),
        Spec { customers: CUSTOMERS.into(), ..Spec::default() },
    );
    let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(3));
    let (dir, [udp, tcp, tls]) = (folder.path().display(), [0, 1, 2].map(|nth| ports.base + nth));
    let certificate = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=siem -keyout key.pem -out cert.pem \
                       -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
    assert!(
        Command::new("openssl")
            .args(certificate.split_whitespace())
            .current_dir(&folder)
            .output()
            .unwrap()
            .status
            .success()
    );
    let settings = format!(
        r#"global(workDirectory="{dir}" defaultNetstreamDriverCAFile="{dir}/cert.pem" defaultNetstreamDriverCertFile="{dir}/cert.pem"
            defaultNetstreamDriverKeyFile="{dir}/key.pem")
        module(load="imudp")
        module(load="imtcp")
        input(type="imudp" address="127.0.0.1" port="{udp}" name="udp")
        input(type="imtcp" address="127.0.0.1" port="{tcp}" name="tcp")
        input(type="imtcp" address="127.0.0.1" port="{tls}" name="tls" streamDriver.name="gtls" streamDriver.mode="1" streamDriver.authMode="anon")
        template(name="fields" type="string" string="%inputname% %app-name% %msgid% %pri-text% %msg%\n")
        action(type="omfile" file="{dir}/log" template="fields")"#
    );
    fs::write(folder.path().join("rsyslog.conf"), settings).unwrap();
    let mut config = fs::OpenOptions::new().append(true).open(cluster.dir().join("floodwall.toml")).unwrap();
    for (name, port, events) in
        [("udp", udp, "'rule'"), ("tcp", tcp, "'rule', 'alert', 'audit'"), ("tls", tls, "'audit'")]
    {
        writeln!(config, "\n[[hook]]\nname = '{name}'\nformat = 'syslog'\nurl = '{name}://127.0.0.1:{port}'\nevents = [{events}]").unwrap();
    }
    cluster.env.push(("SSL_CERT_FILE", format!("{dir}/cert.pem")));
    cluster.start_all();

    let block = |cluster: &Cluster, target| {
        let words = ["rules", "add", target, "--comment", "a \"b\""];
        eventually("a rule", || cluster.command(&words).status.success().then_some(()));
    };
    block(&cluster, "198.18.0.7");
    let is_named = || {
        ["tcp", "tls"].iter().all(|name| {
            String::from_utf8_lossy(&cluster.command(&["status"]).stdout).contains(&format!("hook {name}: "))
        })
    };
    eventually("word of the failing hooks", || is_named().then_some(()));
    let leader = eventually("a leader", || {
        cluster.get("controller-0", "/api/v1/status").1["leader"].as_str().map(String::from)
    });
    cluster.kill(&leader);
    let mut server = Command::new("rsyslogd");
    server.args(["-n", "-iNONE", &format!("-f{dir}/rsyslog.conf")]).stdout(Stdio::null());
    let _server = Rsyslog(server.spawn().unwrap());
    let log = || fs::read_to_string(folder.path().join("log")).unwrap_or_default();
    let expect = |start: &str, words: &str| {
        eventually(&format!("{start} with {words}"), || {
            log().lines().any(|it| it.starts_with(start) && it.contains(words)).then_some(())
        });
    };
    expect(
        "tcp floodwall rule.start daemon.notice",
        "target=\"198.18.0.7/32\" customer=\"Caf\u{e9} \\\"x\\\" by=\\\\\"",
    );
    for start in ["tcp floodwall audit audit.notice", "tls floodwall audit audit.notice"] {
        expect(start, r#"by="operator" action="block" subject="198.18.0.7/32"#);
        expect(start, r#"comment="a \"b\"""#);
    }
    block(&cluster, "198.18.0.8");
    expect("udp floodwall rule.start", "198.18.0.8/32");
    assert!(!log().contains("udp floodwall audit") && !log().contains("tls floodwall rule"));
}
