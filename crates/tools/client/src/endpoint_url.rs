//! The base URL of a node, whose user name and password are secret.

use reqwest::Url;

/// Reason that a text is not a base URL. It never quotes the text, which may hold a secret.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum EndpointError {
    #[error("expected a URL such as http://127.0.0.1:8000, with any password percent-encoded")]
    Malformed,
    #[error("a base URL has no query or fragment; pass credentials as https://USER:PASSWORD@HOST")]
    HasQuery,
}

/// A base URL without a final slash.
#[derive(Clone)]
pub struct EndpointUrl {
    /// Requests send its user name and password as basic authentication.
    pub(crate) with_credentials: String,
    pub(crate) without_credentials: String,
}

impl EndpointUrl {
    /// Parses an `http://` or `https://` URL, which may have credentials and a path.
    pub fn parse_text(text: &str) -> Result<Self, EndpointError> {
        let mut url = Url::parse(text).map_err(|_| EndpointError::Malformed)?;
        // An unescaped slash in a password moves the rest of it into the path.
        if !matches!(url.scheme(), "http" | "https") || url.path().contains('@') {
            return Err(EndpointError::Malformed);
        }
        if url.query().is_some() || url.fragment().is_some() {
            return Err(EndpointError::HasQuery);
        }
        let format_url = |url: &Url| url.as_str().trim_end_matches('/').to_owned();
        let with_credentials = format_url(&url);
        url.set_username("").and(url.set_password(None)).map_err(|()| EndpointError::Malformed)?;
        Ok(Self { with_credentials, without_credentials: format_url(&url) })
    }
}
