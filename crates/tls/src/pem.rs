//! Parses the PEM files of certificates and keys.

use rustls::pki_types::pem::{Error, PemObject};

/// Returns the items of type `T` in `text`, whose lines may be indented.
///
/// The error quotes nothing. That of rustls has the faulty line, which can be a whole private key.
pub fn parse_pem_items<T: PemObject>(text: &str) -> Result<Vec<T>, &'static str> {
    let text = Vec::from_iter(text.lines().map(str::trim)).join("\n");
    T::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>().map_err(|error| match error {
        Error::MissingSectionEnd { .. } | Error::IllegalSectionStart { .. } => {
            "a PEM section lacks its BEGIN or END line; each must be a line of its own"
        }
        _ => "a PEM section is not valid Base64",
    })
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::PrivateKeyDer;

    use super::*;

    const KEY: &str = "-----BEGIN PRIVATE KEY-----\nc2VjcmV0\n-----END PRIVATE KEY-----\n";

    #[test]
    fn indented_key_is_read_and_one_without_line_ends_is_not_quoted() {
        let text = format!("# A comment\n{KEY}").replace('\n', " \r\n  ");
        assert_eq!(parse_pem_items::<PrivateKeyDer>(&text).unwrap()[0].secret_der(), b"secret");
        for separator in [" ", "\\n"] {
            let error =
                parse_pem_items::<PrivateKeyDer>(&KEY.replace('\n', separator)).unwrap_err();
            assert!(error.ends_with("a line of its own"), "{error}");
        }
    }
}
