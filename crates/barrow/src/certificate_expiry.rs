//! When a node's certificate and its authority expire.

use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use barrow_rpc::TlsIdentity;
use rustls::pki_types::CertificateDer;
use x509_parser::certificate::X509Certificate;
use x509_parser::parse_x509_certificate;

/// The same as in the alert `BarrowCertificateExpiring`.
const WARNING_PERIOD: Duration = Duration::from_hours(30 * 24);

pub struct Expiry {
    /// `node` or `authority`.
    pub kind: &'static str,
    pub unix_seconds: u64,
}

impl Expiry {
    fn get_time(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_secs(self.unix_seconds)
    }

    pub fn is_near(&self) -> bool {
        self.get_time() < SystemTime::now() + WARNING_PERIOD
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = humantime::format_rfc3339_seconds(self.get_time());
        write!(formatter, "the {}'s certificate is valid until {time}", self.kind)
    }
}

/// Returns the first expiry in the node's chain, and the last among the authorities that issued it.
pub fn list_expiries(identity: &TlsIdentity) -> Vec<Expiry> {
    let (chain, mut authorities) = (parse_all(&identity.chain), parse_all(&identity.authorities));
    authorities.retain(|authority| chain.iter().any(|it| it.issuer() == authority.subject()));
    let get_time = |it: &X509Certificate| it.validity().not_after.timestamp().max(0) as u64;
    let times = [
        ("node", chain.iter().map(get_time).min()),
        ("authority", authorities.iter().map(get_time).max()),
    ];
    times
        .into_iter()
        .filter_map(|(kind, time)| Some(Expiry { kind, unix_seconds: time? }))
        .collect()
}

fn parse_all<'a>(certificates: &'a [CertificateDer]) -> Vec<X509Certificate<'a>> {
    certificates.iter().filter_map(|it| Some(parse_x509_certificate(it).ok()?.1)).collect()
}
