//! Commands that write to a path at which a file exists.

use std::process::Command;

use crate::Fixture;

#[test]
fn replaces_only_the_same_proof_and_only_atomically() {
    let fixture = Fixture::new();
    fixture.run_command(
        "draw create a --ticket-price 2 --ticket-cap 3 --duration 1h --prize coins:5",
        0,
    );
    fixture.run_command("draw buy 0 --tickets 3", 0);
    // This receipt is from a later block than the purchase's, so the draw is settled.
    fixture.run_command("transfer 2 1", 0);
    for _ in 0..2 {
        fixture.run_command("draw export 0 --output proof.json", 0);
    }
    for (command, name) in [
        ("draw export 0", "wallet.json"),
        ("draw anchor proof.json", "wallet.json"),
        ("draw export 0 --account 1", "proof.json"),
    ] {
        let content = fixture.read_file(name);
        fixture.assert_error(&format!("{command} --output {name}"), 1, "left unchanged");
        assert_eq!(fixture.read_file(name), content);
    }

    // The limit of 512 bytes stands for a full disk.
    let proof = fixture.read_file("proof.json");
    let anchor = fixture.create_command("draw anchor proof.json --output proof.json");
    let output =
        (Command::new("/bin/sh").args(["-c", r#"trap '' XFSZ; ulimit -f 1; exec "$@""#, "sh"]))
            .arg(anchor.get_program())
            .args(anchor.get_args())
            .env_clear()
            .envs(anchor.get_envs().filter_map(|(name, value)| Some((name, value?))))
            .current_dir(&fixture.directory)
            .output()
            .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot write"), "{output:?}");
    assert_eq!(fixture.read_file("proof.json"), proof);
}

#[test]
fn replaces_a_signature_only_with_that_of_the_current_key() {
    let fixture = Fixture::new();
    fixture.save_wallet(2);
    let wrong_signature = "transaction sign payment.json --account 1 --wallet 2.json";
    fixture.run_command("transfer 2 1 --from 1 --valid-for 1h --output payment.json", 0);
    fixture.run_command(wrong_signature, 0);
    fixture.run_command("transaction sign payment.json", 0);

    let content = fixture.read_file("payment.json");
    fixture.assert_error(wrong_signature, 1, "account 1 has key");
    let offline_output =
        fixture.create_command(wrong_signature).env_remove("DERVANTA_ENDPOINT").output();
    assert_eq!(offline_output.unwrap().status.code(), Some(1));
    assert_eq!(fixture.read_file("payment.json"), content);
    fixture.run_command("transaction send payment.json", 0);
}
