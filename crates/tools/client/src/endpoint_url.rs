//! The base URL of a node, whose user name and password are secret.

use dervanta_types::REGION_COUNT;
use reqwest::Url;

/// Reason that a text is not a base URL. It never quotes the text, which may hold a secret.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum EndpointError {
    #[error("expected a URL such as http://127.0.0.1:8000, with any password percent-encoded")]
    Malformed,
    #[error("a base URL has no query; pass credentials as https://USER:PASSWORD@HOST")]
    HasQuery,
    #[error("the only fragment of a base URL is #region=N, with N below {REGION_COUNT}")]
    InvalidRegion,
}

/// A base URL without a final slash.
#[derive(Clone)]
pub struct EndpointUrl {
    /// Requests send its user name and password as basic authentication.
    pub(crate) with_credentials: String,
    pub(crate) without_credentials: String,
    /// The region that the fragment states.
    pub(crate) region: Option<u8>,
}

impl EndpointUrl {
    /// Parses an `http://` or `https://` URL, which may have credentials, a path and `#region=N`.
    pub fn parse_text(text: &str) -> Result<Self, EndpointError> {
        let mut url = Url::parse(text).map_err(|_| EndpointError::Malformed)?;
        // An unescaped slash in a password moves the rest of it into the path.
        if !matches!(url.scheme(), "http" | "https") || url.path().contains('@') {
            return Err(EndpointError::Malformed);
        }
        if url.query().is_some() {
            return Err(EndpointError::HasQuery);
        }
        let region = url.fragment().map(parse_region).transpose()?;
        url.set_fragment(None);
        let format_url = |url: &Url| url.as_str().trim_end_matches('/').to_owned();
        let with_credentials = format_url(&url);
        url.set_username("").and(url.set_password(None)).map_err(|()| EndpointError::Malformed)?;
        Ok(Self { with_credentials, without_credentials: format_url(&url), region })
    }
}

fn parse_region(fragment: &str) -> Result<u8, EndpointError> {
    let digits = fragment.strip_prefix("region=").filter(|text| !text.starts_with('+'));
    let region = digits.and_then(|text| text.parse().ok());
    region.filter(|&region| usize::from(region) < REGION_COUNT).ok_or(EndpointError::InvalidRegion)
}
