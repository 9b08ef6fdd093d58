#![no_main]

use dervanta_testkit::fuzz::PROOF;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (PROOF.check_input)(input);
});
