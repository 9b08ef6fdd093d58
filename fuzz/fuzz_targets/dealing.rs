#![no_main]

use dervanta_fuzz_support::DEALING;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (DEALING.check_input)(input);
});
