//! The cluster secret and the two keys derived from it: one signs tokens, the other signs node certificates.
//!
//! Invariant: the derivation never changes. Nodes of different releases must derive the same keys.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair};
use aws_lc_rs::{agreement, hmac};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose};
use serde::Serialize;
use userseq_api::Token;
use userseq_model::{Error, ErrorCode, Role, RowFilter, Timestamp};

use super::{Principal, SecurityError};

pub(super) const MIN_SECRET_BYTES: usize = 32;

/// The keys of one cluster. It has no `Debug` form, which keeps it out of logs.
pub struct ClusterSecret {
    token_key: hmac::Key,
    pub(super) authority: CertifiedIssuer<'static, KeyPair>,
}

/// The JSON of a [`Principal`] in a token.
#[derive(Serialize)]
struct Claims<'a> {
    name: &'a str,
    role: Role,
    datasets: &'a [String],
    expires_at: Option<Timestamp>,
    /// Releases without row filters refuse a token that has this field.
    #[serde(skip_serializing_if = "RowFilter::is_empty")]
    row_filter: &'a RowFilter,
}

impl ClusterSecret {
    /// Writes a new random secret to `path`, readable only by its owner. It never replaces a file.
    pub fn create_file(path: &Path) -> Result<Self, SecurityError> {
        let mut random_bytes = [0; MIN_SECRET_BYTES];
        aws_lc_rs::rand::fill(&mut random_bytes).map_err(SecurityError::from_library)?;
        let write_file = || {
            let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
            writeln!(file, "{}", URL_SAFE_NO_PAD.encode(random_bytes))?;
            file.sync_all()
        };
        write_file().map_err(|source| SecurityError::File { path: path.to_owned(), source })?;
        Self::read_file(path)
    }

    /// Reads a secret: any 32 or more random bytes. White space around them is ignored.
    pub fn read_file(path: &Path) -> Result<Self, SecurityError> {
        let content = std::fs::read(path).map_err(|source| SecurityError::File { path: path.to_owned(), source })?;
        let secret = content.trim_ascii();
        if secret.len() < MIN_SECRET_BYTES {
            return Err(SecurityError::ShortSecret { path: path.to_owned(), byte_count: secret.len() });
        }
        let root_key = hmac::Key::new(hmac::HMAC_SHA256, secret);
        let token_key = hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&root_key, b"userseq token key 1").as_ref());
        let authority_key = derive_key_pair(hmac::sign(&root_key, b"userseq authority key 1").as_ref())
            .map_err(SecurityError::from_library)?;
        Ok(Self { token_key, authority: create_authority(authority_key).map_err(SecurityError::from_library)? })
    }

    /// Returns a bearer token that grants `claims`.
    pub fn issue_token(&self, claims: &Principal) -> String {
        let Principal { name, role, datasets, expires_at, row_filter } = claims;
        let claims = Claims { name, role: *role, datasets, expires_at: *expires_at, row_filter };
        let claims = serde_json::to_vec(&claims).expect("claims are serializable as JSON");
        let signature = hmac::sign(&self.token_key, &claims).as_ref().to_vec();
        Token { claims, signature, authority_certificate: self.authority.der().to_vec() }.to_string()
    }

    /// Returns the certificate that other HTTP clients must trust, in PEM. It is not secret.
    pub fn get_authority_pem(&self) -> String {
        self.authority.pem()
    }

    /// Returns a number that tells this secret from another, and discloses nothing of it.
    pub(crate) fn get_id(&self) -> u64 {
        let tag = hmac::sign(&self.token_key, b"userseq secret id 1");
        u64::from_le_bytes(*tag.as_ref().first_chunk().expect("a tag has 32 bytes"))
    }

    /// Returns the claims of the token `text`, if this secret signed it. It may be expired or revoked.
    pub(crate) fn verify_token(&self, text: &str) -> userseq_model::Result<Principal> {
        let refuse = |message: String| Error::new(ErrorCode::Unauthorized, message);
        let token = Token::parse(text).map_err(|error| refuse(error.to_string()))?;
        hmac::verify(&self.token_key, &token.claims, &token.signature)
            .map_err(|_| refuse("the token was not issued with this cluster's secret".to_owned()))?;
        serde_json::from_slice(&token.claims)
            .map_err(|error| refuse(format!("this release does not support the token's claims: {error}")))
    }
}

/// Returns the P-256 key pair whose private scalar is `scalar`. Browsers accept P-256 certificates, unlike Ed25519.
fn derive_key_pair(scalar: &[u8]) -> Result<KeyPair, Box<dyn std::error::Error>> {
    let public_key = agreement::PrivateKey::from_private_key(&agreement::ECDH_P256, scalar)?.compute_public_key()?;
    let key_pair =
        EcdsaKeyPair::from_private_key_and_public_key(&ECDSA_P256_SHA256_ASN1_SIGNING, scalar, public_key.as_ref())?;
    Ok(KeyPair::try_from(key_pair.to_pkcs8v1()?.as_ref())?)
}

/// Each call returns different bytes, because ECDSA signatures are random, but the same name and key. Verifiers use
/// only those, so every copy is the same trust anchor.
fn create_authority(key_pair: KeyPair) -> Result<CertifiedIssuer<'static, KeyPair>, rcgen::Error> {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "userseq cluster");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    CertifiedIssuer::self_signed(parameters, key_pair)
}
