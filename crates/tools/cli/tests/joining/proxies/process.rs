//! Runs a proxy on its file in `deploy/`, in which only addresses, paths and the user are replaced.

use std::fs::{self, File};
use std::net::IpAddr;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rcgen::generate_simple_self_signed;
use reqwest::{Certificate, Client};
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use crate::support::{TestNetwork, wait_for_value};

const NGINX_SITE: &str = include_str!("../../../../../../deploy/nginx.conf");
const HAPROXY_CONFIGURATION: &str = include_str!("../../../../../../deploy/haproxy.cfg");
/// Stands in for the distribution's main file.
const NGINX_MAIN: &str = "daemon off; master_process off; pid pid; error_log stderr;
    events { worker_connections 4096; }
    http {
        access_log off; client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
        uwsgi_temp_path temp; scgi_temp_path temp; include site;
    }";

#[derive(Clone, Copy)]
pub enum ProxyKind {
    Nginx,
    Haproxy,
}

pub struct Proxy {
    pub url: String,
    pub directory: TempDir,
    certificate: Certificate,
    process: Child,
}

impl Proxy {
    /// Starts a proxy for one to three `upstreams`. The first and the third are its archives.
    pub async fn start(kind: ProxyKind, network: &mut TestNetwork, upstreams: &[&str]) -> Self {
        let (directory, address) = (tempfile::tempdir().unwrap(), network.allocate_address());
        let path = directory.path().to_str().unwrap();
        let write_file = |name, text: &str| fs::write(directory.path().join(name), text).unwrap();
        let identity = generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        write_file("certificate.pem", &identity.cert.pem());
        write_file("certificate.pem.key", &identity.signing_key.serialize_pem());

        let adapt_file = |text: &str, own_replacements: &[(&str, &str)]| {
            let replacements = [("/etc/dervanta-tls", path), ("127.0.0.1:7001", upstreams[0])];
            let enable_line = |line: &str| {
                let mut addresses =
                    ["192.0.2.2:7001", "192.0.2.3:7001"].iter().zip(&upstreams[1..]);
                match addresses.find(|(old, _)| line.contains(*old)) {
                    Some((old, new)) => line.replace(old, new).replace("#server", "server"),
                    None => line.to_owned(),
                }
            };
            let text: String = text.split_inclusive('\n').map(enable_line).collect();
            replacements.iter().chain(own_replacements).fold(text, |text, (old, new)| {
                assert!(text.contains(old), "the configuration lacks {old:?}");
                text.replace(old, new)
            })
        };
        let (program, arguments) = match kind {
            ProxyKind::Nginx => {
                let replacements =
                    [("listen 443", &*format!("listen {address}")), ("listen [::]", "#")];
                write_file("site", &adapt_file(NGINX_SITE, &replacements));
                write_file("main", NGINX_MAIN);
                ("nginx", vec!["-e", "stderr", "-p", path, "-c", "main"])
            }
            ProxyKind::Haproxy => {
                let replacements = [
                    (":::443 v4v6", &*address),
                    ("/run/haproxy", path),
                    ("user haproxy", ""),
                    ("group haproxy", ""),
                ];
                write_file("main", &adapt_file(HAPROXY_CONFIGURATION, &replacements));
                // Debian's service also runs a master. Its worker exits with it.
                ("haproxy", vec!["-W", "-db", "-f", "main"])
            }
        };
        let mut command = Command::new(program);
        command.args(arguments).current_dir(path).kill_on_drop(true);
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
        let process = command.stderr(File::create(directory.path().join("log")).unwrap()).spawn();
        let proxy = Self {
            url: format!("https://{address}"),
            certificate: Certificate::from_der(identity.cert.der()).unwrap(),
            process: process.expect("cannot run the proxy; `./dev setup` installs it"),
            directory,
        };
        wait_for_value(async || TcpStream::connect(&address).await, |_| true).await;
        proxy
    }

    /// Reloads HAProxy with a further listener whose port is in use, and waits until that has failed.
    pub async fn reload_with_used_port(&self) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let path = self.directory.path().join("main");
        let (text, address) = (fs::read_to_string(&path).unwrap(), listener.local_addr().unwrap());
        fs::write(path, format!("{text}\nfrontend statistics\n    bind {address}\n")).unwrap();
        let process_id = i32::try_from(self.process.id().unwrap()).unwrap();
        kill(Pid::from_raw(process_id), Signal::SIGUSR2).unwrap();
        let read_log = async || fs::read_to_string(self.directory.path().join("log"));
        wait_for_value(read_log, |log| log.contains("Loading failure")).await;
    }

    /// Returns a client with the address 127.0.0.`host` that trusts only the proxy's certificate.
    pub fn create_client(&self, host: u8) -> Client {
        let builder = Client::builder().no_proxy().tls_certs_only([self.certificate.clone()]);
        builder.local_address(IpAddr::from([127, 0, 0, host])).build().unwrap()
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let tail = dervanta_devnet::files::read_log_tail(&self.directory.path().join("log"));
            eprintln!("end of the proxy's log:\n{tail}");
        }
    }
}
