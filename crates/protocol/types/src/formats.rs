//! The format versions of the types that are stored or sent by themselves.

use crate::encoding::{DecodeError, Versioned, decode};
use crate::{BlockResults, FinalBlock, version1};

impl Versioned for FinalBlock {
    const FORMAT_VERSION: u8 = 2;

    fn decode_other_version(version: u8, payload: &[u8]) -> Result<Self, DecodeError> {
        if version != 1 {
            return Err(DecodeError::UnsupportedVersion {
                actual: version,
                expected: Self::FORMAT_VERSION,
            });
        }
        let (block, certificate): (version1::Block, _) = decode(payload)?;
        Ok(Self { block: block.into(), certificate })
    }
}

impl Versioned for BlockResults {
    const FORMAT_VERSION: u8 = 2;
}
