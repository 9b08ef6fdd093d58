//! Hashes and the encodings of byte arrays.

use dervanta_crypto::{Hash, hash_bytes, hash_parts};

/// The one-block example of FIPS 180.
#[test]
fn hashes_the_concatenation_with_sha_256() {
    let expected = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    assert_eq!(hash_bytes(&[b"a", b"", b"bc"]).to_string(), expected);
}

#[test]
fn prefixes_the_domain_with_its_length() {
    assert_eq!(hash_parts("ab", &[b"c"]), hash_bytes(&[b"\x02abc"]));
    assert_ne!(hash_parts("ab", &[b"c"]), hash_parts("a", &[b"bc"]));
}

#[test]
fn encodes_as_hex_in_text_and_raw_bytes_in_binary() {
    let hash = Hash([0xab; 32]);
    assert_eq!(serde_json::to_value(hash).unwrap(), "ab".repeat(32));
    assert_eq!("AB".repeat(32).parse(), Ok(hash));
    assert_eq!(postcard::to_stdvec(&hash).unwrap(), hash.0);
    assert_eq!(postcard::from_bytes(&hash.0), Ok(hash));
}

/// The words are NaNs of both kinds and signs, an infinity, a negative zero and a subnormal number.
#[test]
fn preserves_every_bit_of_words_that_are_special_as_floats() {
    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Array(#[serde(with = "dervanta_crypto::serde_array")] [u8; 19]);

    for word in [0x7ff0 << 48 | 1, 0xfff4 << 48, u64::MAX, 0x7ff0 << 48, 1 << 63, 1] {
        let array = Array(std::array::from_fn(|index| word.to_le_bytes()[index % 8]));
        assert_eq!(postcard::to_stdvec(&array).unwrap(), array.0);
        assert!(postcard::from_bytes::<Array>(&array.0[..18]).is_err());
        assert_eq!(postcard::from_bytes(&array.0), Ok(array));
    }
}

#[test]
fn rejects_incorrect_length_or_digits() {
    for text in ["ab".repeat(31), "ab".repeat(33), "zz".repeat(32), "é".repeat(32)] {
        let message = text.parse::<Hash>().unwrap_err().to_string();
        assert!(message.starts_with("expected 64 hex digits"), "{message}");
    }
    assert!(postcard::from_bytes::<Hash>(&[0; 31]).is_err());
}
