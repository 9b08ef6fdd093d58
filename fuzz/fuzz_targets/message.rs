#![no_main]

use dervanta_fuzz_support::MESSAGE;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (MESSAGE.check_input)(input);
});
