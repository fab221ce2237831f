//! A private certificate authority for one cluster.

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use barrow_types::ClusterId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SignatureAlgorithm,
};
use x509_parser::extensions::GeneralName;
use x509_parser::pem::parse_x509_pem;

/// Longer than the life of the hardware, because an expired certificate stops the cluster.
const VALIDITY: Duration = Duration::from_hours(10 * 365 * 24);
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_hours(7 * 24);

/// Every S3 client supports it, and handshakes cost less than with the default, P-384.
static KEY_ALGORITHM: &SignatureAlgorithm = &PKCS_ECDSA_P256_SHA256;

/// PEM text.
pub struct CertificateFiles {
    pub certificate: String,
    pub private_key: String,
}

pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    pub fn new(cluster_id: ClusterId) -> Result<(Self, CertificateFiles)> {
        let common_name = format!("Barrow CA {:032x}", u128::from_be_bytes(cluster_id.0));
        let mut parameters = create_parameters(&common_name, &[])?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let certificate = parameters.self_signed(&key)?.pem();
        let files = CertificateFiles { certificate, private_key: key.serialize_pem() };
        Ok((Self(Issuer::new(parameters, key)), files))
    }

    /// Opens an existing authority from its PEM text.
    pub fn from_files(files: &CertificateFiles) -> Result<Self> {
        let key = KeyPair::from_pem(&files.private_key)?;
        Ok(Self(Issuer::from_ca_cert_pem(&files.certificate, key)?))
    }

    /// Issues a server certificate for `names`, which are host names or IP addresses.
    pub fn issue_certificate(&self, names: &[&str]) -> Result<CertificateFiles> {
        let mut parameters = create_parameters("Barrow node", names)?;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // Python 3.13 and later refuse a certificate without this extension.
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let certificate = parameters.signed_by(&key, &self.0)?.pem();
        Ok(CertificateFiles { certificate, private_key: key.serialize_pem() })
    }
}

/// Returns the host names and IP addresses for which the PEM `certificate` is valid.
pub fn list_certificate_names(certificate: &str) -> Result<Vec<String>> {
    let (_, pem) = parse_x509_pem(certificate.as_bytes())?;
    let certificate = pem.parse_x509()?;
    let format_name = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let ipv4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(ipv4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    };
    let extensions = certificate.subject_alternative_name()?.into_iter();
    Ok(extensions.flat_map(|it| &it.value.general_names).filter_map(format_name).collect())
}

fn create_parameters(common_name: &str, names: &[&str]) -> Result<CertificateParams> {
    let mut parameters =
        CertificateParams::new(names.iter().map(|&name| name.into()).collect::<Vec<_>>())
            .with_context(|| format!("cannot create a certificate for {names:?}"))?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = (SystemTime::now() - CLOCK_SKEW_ALLOWANCE).into();
    parameters.not_after = (SystemTime::now() + VALIDITY).into();
    Ok(parameters)
}
