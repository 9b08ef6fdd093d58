//! `history verify` through nginx, as a static server, a bucket, a cache and a false store.

use std::fs;
use std::net::TcpStream;
use std::process::{Child, Command};

use dervanta_devnet::find_free_base_port;
use serde_json::json;

use crate::history::Fixture;
use crate::history_extent::format_pin;
use crate::support::wait_until;

/// The cache keeps every answer for an hour, and ignores a request's `Cache-Control`.
const CONFIGURATION: &str = r"daemon off; master_process off; pid pid; error_log stderr crit;
    events {}
    http {
        access_log off; client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
        uwsgi_temp_path temp; scgi_temp_path temp;
        proxy_cache_path cache keys_zone=store:1m;
        server {
            listen ADDRESS;
            root .;
            location /bucket/ { alias store/; error_page 404 = @forbidden; }
            location @forbidden { return 403; }
            location /cached-store/ {
                proxy_pass http://ADDRESS/store/; proxy_cache store; proxy_cache_valid any 1h;
            }
            location /cached-bucket/ {
                proxy_pass http://ADDRESS/bucket/; proxy_cache store; proxy_cache_valid any 1h;
            }
            location ~ ^/repeating/(\w+)/(segments/.*segment)$ {
                try_files /store/$1/$2 /store/$1/segments/000000/000000000001-000000000064.segment =404;
            }
            location /repeating/ { alias store/; }
        }
    }";

/// Serves the workspace of a fixture.
struct WebServer {
    url: String,
    process: Child,
}

impl WebServer {
    fn start(fixture: &Fixture) -> Self {
        let address = format!("127.0.0.1:{}", find_free_base_port(1).unwrap());
        let directory = fixture.workspace.get_path("");
        fs::write(directory.join("nginx.conf"), CONFIGURATION.replace("ADDRESS", &address))
            .unwrap();
        let mut command = Command::new("nginx");
        command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(directory);
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
        let process = command.spawn().expect("cannot run nginx; `./dev setup` installs it");
        let mut server = Self { url: format!("http://{address}"), process };
        wait_until("nginx listens", || {
            assert_eq!(server.process.try_wait().unwrap(), None, "nginx has exited");
            TcpStream::connect(&address).is_ok()
        });
        server
    }
}

impl Drop for WebServer {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[test]
fn passes_a_true_store_and_fails_a_false_one_behind_each_server() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let server = WebServer::start(&fixture);
    let urls = ["store", "bucket", "cached-store", "cached-bucket"]
        .map(|location| format!("{}/{location}/", server.url));
    let name = "draws/000000000/000000000000.json";
    let (path, hidden_path) = (fixture.get_object_path(name), fixture.get_object_path("hidden"));
    let draw_height = fs::read_to_string(&path).unwrap().parse().unwrap();

    // The caches keep this absence after the object's publication.
    fs::rename(&path, &hidden_path).unwrap();
    urls.iter().for_each(|url| fixture.assert_bad_height(url, draw_height, "draw 0"));
    fs::rename(&hidden_path, &path).unwrap();
    urls.iter().for_each(|url| _ = fixture.assert_verified(url));
}

#[test]
fn ends_although_the_server_has_every_segment() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let server = WebServer::start(&fixture);
    fixture.assert_bad_height(&format!("{}/repeating/", server.url), 65, "");
}

#[test]
fn requests_a_checkpoint_if_the_given_one_is_below_the_starting_snapshot() {
    let fixture = Fixture::publish_archive(3, "devnet.tar.xz");
    let server = WebServer::start(&fixture);
    let mut response = json!(fixture.tip);
    response["chain_id"] = json!(fixture.store.get_chain_id());
    response["text"] = json!(fixture.tip.to_string());
    fs::write(fixture.workspace.get_path("tip.json"), response.to_string()).unwrap();

    let (from_height, pin) = (fixture.get_snapshot_height() + 1, format_pin(&fixture, 2));
    let arguments = format!("store --from-height {from_height} --checkpoint {pin}");
    assert_eq!(fixture.verify_store(&arguments).0, 11);
    fixture.assert_verified(&format!("{arguments} --checkpoint-url {}/tip.json", server.url));
}
