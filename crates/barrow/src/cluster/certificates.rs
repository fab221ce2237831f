//! A private certificate authority for one cluster.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SignatureAlgorithm,
};
use rustls::pki_types::DnsName;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;
use x509_parser::pem::parse_x509_pem;

/// Longer than the life of the hardware, because an expired certificate stops the cluster.
pub const DEFAULT_VALIDITY: &str = "10years";
const MIN_VALIDITY: Duration = Duration::from_secs(1);
const MAX_VALIDITY: Duration = Duration::from_hours(100 * 366 * 24);
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_hours(7 * 24);

/// Every S3 client supports it, and handshakes cost less than with the default, P-384.
static KEY_ALGORITHM: &SignatureAlgorithm = &PKCS_ECDSA_P256_SHA256;

/// PEM text.
pub struct CertificateFiles {
    pub certificate: String,
    pub private_key: String,
}

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// PEM text.
    pub certificate: String,
    /// The PEM text of the authorities with other keys in the same file.
    pub other_certificates: String,
}

impl Authority {
    pub fn new(validity: Duration) -> Result<Self> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        // Clients look an authority up by its name, so each key has its own.
        let common_name = format!("Barrow CA {:032x}", rand::random::<u128>());
        let certificate = create_authority_certificate(&common_name, &key, validity)?;
        Self::from_pem(&certificate, &key.serialize_pem())
    }

    /// Opens the authority among `certificates` that has `private_key`.
    pub fn from_pem(certificates: &str, private_key: &str) -> Result<Self> {
        let key = KeyPair::from_pem(private_key).context("the key is not in PKCS #8 PEM format")?;
        let has_key = |pem: &Pem| {
            parse_x509_certificate(pem.contents()).is_ok_and(|(_, it)| {
                it.public_key().subject_public_key.data == key.public_key_raw()
            })
        };
        let (own, others): (Vec<_>, _) =
            pem::parse_many(certificates)?.into_iter().partition(has_key);
        let format = EncodeConfig::new().set_line_ending(LineEnding::LF);
        let own = own.first().context("no certificate has this key")?;
        let certificate = pem::encode_config(own, format);
        let other_certificates = others.iter().map(|it| pem::encode_config(it, format)).collect();
        let issuer = Issuer::from_ca_cert_pem(&certificate, key)?;
        Ok(Self { issuer, certificate, other_certificates })
    }

    pub fn get_private_key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Returns a certificate with the same name and key, which verifies what this one does.
    pub fn renew_certificate(&self, validity: Duration) -> Result<String> {
        let (_, pem) = parse_x509_pem(self.certificate.as_bytes())?;
        let subject = pem.parse_x509()?.subject().to_string();
        let common_name = subject.strip_prefix("CN=").filter(|it| it.starts_with("Barrow CA "));
        let common_name = common_name
            .with_context(|| format!("Barrow did not create the authority {subject:?}"))?;
        create_authority_certificate(common_name, self.issuer.key(), validity)
    }

    /// Issues a server certificate for `names`, which are host names or IP addresses.
    pub fn issue_certificate(
        &self,
        names: &[String],
        validity: Duration,
    ) -> Result<CertificateFiles> {
        let mut parameters = create_parameters("Barrow node", names, validity)?;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // Python 3.13 and later refuse a certificate without this extension.
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let certificate = parameters.signed_by(&key, &self.issuer)?.pem();
        Ok(CertificateFiles { certificate, private_key: key.serialize_pem() })
    }
}

/// Returns the one spelling of an IP address, or of a host name that may start with `*.`.
pub fn normalize_name(name: &str) -> Result<String> {
    if let Ok(address) = name.parse::<IpAddr>() {
        return Ok(address.to_string());
    }
    ensure!(
        DnsName::try_from(name.strip_prefix("*.").unwrap_or(name)).is_ok(),
        "{name:?} is not a host name or an IP address; it may have no scheme or port"
    );
    Ok(name.trim_end_matches('.').to_ascii_lowercase())
}

/// Returns the host names and IP addresses for which the PEM `certificate` is valid.
pub fn list_certificate_names(certificate: &str) -> Result<BTreeSet<String>> {
    let (_, pem) = parse_x509_pem(certificate.as_bytes())?;
    let certificate = pem.parse_x509()?;
    let format_name = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => normalize_name(name).ok(),
        GeneralName::IPAddress(bytes) => {
            let ipv4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(ipv4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    };
    let extensions = certificate.subject_alternative_name()?.into_iter();
    Ok(extensions.flat_map(|it| &it.value.general_names).filter_map(format_name).collect())
}

fn create_authority_certificate(name: &str, key: &KeyPair, validity: Duration) -> Result<String> {
    let mut parameters = create_parameters(name, &[], validity)?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    // The default derives from the key, and browsers refuse two certificates with one number.
    parameters.serial_number = Some(rand::random::<u64>().into());
    Ok(parameters.self_signed(key)?.pem())
}

fn create_parameters(
    common_name: &str,
    names: &[String],
    validity: Duration,
) -> Result<CertificateParams> {
    ensure!(
        (MIN_VALIDITY..=MAX_VALIDITY).contains(&validity),
        "--validity {}: must be between 1s and 100years",
        humantime::format_duration(validity)
    );
    let mut parameters = CertificateParams::new(names)
        .with_context(|| format!("cannot create a certificate for {names:?}"))?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = (SystemTime::now() - CLOCK_SKEW_ALLOWANCE).into();
    parameters.not_after = (SystemTime::now() + validity).into();
    Ok(parameters)
}
