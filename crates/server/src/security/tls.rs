//! The certificate that a node makes for itself at every start, and the TLS configurations that use it.

use std::sync::Arc;

use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair};
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;
use tokio_rustls::rustls::server::WebPkiClientVerifier;
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use userseq_runtime::grpc::PeerTls;

use super::{ClusterSecret, SecurityError};

/// The name in every node's certificate. Nodes verify this name, and tell each other apart by node id.
const NODE_NAME: &str = "node.userseq.internal";

/// Both sides of TLS for one node.
pub(crate) struct NodeTls {
    /// Accepts clients without a certificate, and nodes with one that the cluster's authority signed.
    pub acceptor: TlsAcceptor,
    /// Connects to other nodes and presents this node's certificate.
    pub peer_config: PeerTls,
}

impl NodeTls {
    /// Creates a key and a certificate that is also valid for `advertised_host` and for loopback.
    pub fn new(secret: &ClusterSecret, advertised_host: &str) -> Result<Self, SecurityError> {
        Self::configure(secret, advertised_host).map_err(SecurityError::from_library)
    }

    fn configure(secret: &ClusterSecret, advertised_host: &str) -> Result<Self, Box<dyn std::error::Error>> {
        let key_pair = KeyPair::generate()?;
        let names = [NODE_NAME, advertised_host, "localhost", "127.0.0.1", "::1"];
        let mut parameters = CertificateParams::new(names.map(String::from))?;
        parameters.distinguished_name.push(DnType::CommonName, "userseq node");
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        // The default, 1975, would cut off a node whose clock was reset.
        parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
        parameters.use_authority_key_identifier_extension = true;
        let certificate = parameters.signed_by(&key_pair, &secret.authority)?;

        let mut roots = RootCertStore::empty();
        roots.add(secret.authority.der().clone())?;
        let provider = Arc::new(aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(Arc::new(roots.clone()), Arc::clone(&provider))
            .allow_unauthenticated()
            .build()?;
        let private_key = PrivatePkcs8KeyDer::from(key_pair.serialize_der());
        let mut server_config = ServerConfig::builder_with_provider(Arc::clone(&provider))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate.der().clone()], private_key.clone_key().into())?;
        server_config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];

        let mut client_config = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate.der().clone()], private_key.into())?;
        client_config.alpn_protocols = vec![b"h2".to_vec()];
        // All peers have one name, under which a session would be offered to nodes that cannot resume it.
        client_config.resumption = Resumption::disabled();
        let peer_config =
            PeerTls { connector: TlsConnector::from(Arc::new(client_config)), server_name: NODE_NAME.try_into()? };
        Ok(Self { acceptor: TlsAcceptor::from(Arc::new(server_config)), peer_config })
    }
}
