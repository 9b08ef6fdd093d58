#![no_main]

use dervanta_fuzz_support::SNAPSHOT;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (SNAPSHOT.check_input)(input);
});
