#![no_main]

use dervanta_fuzz_support::API_JSON;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (API_JSON.check_input)(input);
});
