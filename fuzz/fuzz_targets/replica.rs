#![no_main]

use dervanta_fuzz_support::REPLICA;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (REPLICA.check_input)(input);
});
