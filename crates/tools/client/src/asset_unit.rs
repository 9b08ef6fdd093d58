//! Exact conversion between amounts and the decimal numbers that people read.

use std::fmt;

use dervanta_types::{AccountId, Amount, Asset, AssetId};
use serde::Serialize;

use crate::{Client, ClientError};

/// What a display needs of an asset. Its text has the ID and the issuer, since names are not unique.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct AssetUnit {
    /// The asset.
    pub id: AssetId,
    /// Its display name.
    pub name: String,
    /// Its issuer; `None` for the coin.
    pub issuer: Option<AccountId>,
    /// Number of digits after the decimal point.
    pub decimals: u8,
}

/// Reason that a text is not an amount.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum AmountError {
    #[error("amount {0:?} is invalid; expected digits with at most one decimal point")]
    Malformed(String),
    #[error(
        "amount {text} has more than the asset's {decimals} decimals; a point is always the decimal \
         point, so write no thousands separator"
    )]
    TooPrecise { text: String, decimals: u8 },
    #[error("amount {0} exceeds 2^64 - 1 of the asset's smallest units")]
    TooLarge(String),
}

impl AssetUnit {
    /// Returns the unit of `asset`, which is the record of `id`.
    pub fn new(id: AssetId, Asset { issuer, terms, .. }: Asset) -> Self {
        Self { id, name: terms.name, issuer: Some(issuer), decimals: terms.decimals }
    }

    /// Returns the unit of the coin.
    pub fn for_coin() -> Self {
        Self { id: AssetId::COIN, name: "coin".into(), issuer: None, decimals: 0 }
    }

    /// Returns `amount` with all decimals, such as `12.50`.
    pub fn format_amount(&self, amount: Amount) -> String {
        let decimals = usize::from(self.decimals);
        let mut text = format!("{:01$}", amount.0, decimals + 1);
        if decimals > 0 {
            text.insert(text.len() - decimals, '.');
        }
        text
    }

    /// Returns `amount` with all decimals and with this unit.
    pub fn describe_amount(&self, amount: Amount) -> String {
        match (self.id, amount) {
            (AssetId::COIN, Amount(1)) => "1 coin".into(),
            _ => format!("{} {self}", self.format_amount(amount)),
        }
    }

    /// Converts a number of whole units, such as `12.5`. It never rounds. It also refuses surplus
    /// zeros after the point, because `250.000` means 250,000 in many countries.
    pub fn parse_amount(&self, text: &str) -> Result<Amount, AmountError> {
        let parts = text.trim().split_once('.');
        let (whole, fraction) = parts.unwrap_or((text.trim(), ""));
        let is_number =
            |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
        if !is_number(whole) || (parts.is_some() && !is_number(fraction)) {
            return Err(AmountError::Malformed(text.into()));
        }
        let decimals = self.decimals;
        if fraction.len() > decimals.into() {
            return Err(AmountError::TooPrecise { text: text.into(), decimals });
        }
        let digits = format!("{whole}{fraction:0<0$}", decimals.into());
        digits.parse().map(Amount).map_err(|_| AmountError::TooLarge(text.into()))
    }
}

/// It follows an amount.
impl fmt::Display for AssetUnit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.issuer {
            Some(issuer) => {
                write!(formatter, "of asset {} (issuer {issuer}, {:?})", self.id, self.name)
            }
            None => formatter.write_str("coins"),
        }
    }
}

impl Client {
    /// Returns the verified unit of `id`, which never changes. The coin needs no request.
    pub async fn get_asset_unit(&self, id: AssetId) -> Result<AssetUnit, ClientError> {
        if id == AssetId::COIN {
            return Ok(AssetUnit::for_coin());
        }
        Ok(AssetUnit::new(id, self.retry_lagging_read(|| self.get_asset(id)).await?.value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_amounts_exactly() {
        let create_unit = |decimals| AssetUnit { decimals, ..AssetUnit::for_coin() };
        for (decimals, amount, text) in [
            (0, 7, "7"),
            (2, 5, "0.05"),
            (2, 1250, "12.50"),
            (18, u64::MAX, "18.446744073709551615"),
        ] {
            assert_eq!(create_unit(decimals).format_amount(Amount(amount)), text);
            assert_eq!(create_unit(decimals).parse_amount(text), Ok(Amount(amount)));
        }
        let unit = create_unit(2);
        for text in ["12", "12.0", " 012.00\r"] {
            assert_eq!(unit.parse_amount(text), Ok(Amount(1200)));
        }
        for text in
            ["", ".", "1.", "+1", "-1", "1,5", "1e2", "1.2.3", "0.001", "184467440737095516.16"]
        {
            assert!(unit.parse_amount(text).is_err(), "{text}");
        }
    }

    #[test]
    fn refuses_thousands_separators() {
        for decimals in 0..3 {
            let unit = AssetUnit { decimals, ..AssetUnit::for_coin() };
            for text in [
                "250.000",
                "1.500",
                "1.000.000",
                "1,000",
                "1 000",
                "1'000",
                "1_000",
                "1.000,5",
                "٢٥٠",
            ] {
                assert!(unit.parse_amount(text).is_err(), "{text} with {decimals} decimals");
            }
        }
    }
}
