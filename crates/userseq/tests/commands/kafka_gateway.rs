//! The secure listener that librdkafka's mock broker lacks: it terminates TLS, authenticates with SASL/SCRAM-SHA-256
//! (RFC 5802), and then passes the connection to the mock.

use std::num::NonZeroU32;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::{digest, hmac, pbkdf2};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::version::TLS13;

pub const USERNAME: &str = "consumer";
pub const PASSWORD: &str = "correct password";
const SALT: &[u8] = b"salt";
const ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(4096).unwrap();

const SASL_HANDSHAKE_KEY: i16 = 17;
const API_VERSIONS_KEY: i16 = 18;
const SASL_AUTHENTICATE_KEY: i16 = 36;
const SASL_AUTHENTICATION_FAILED: i16 = 58;

/// Listens on a loopback port until it is dropped.
pub struct Gateway {
    pub port: u16,
    pub certificate_pem: String,
    _runtime: Runtime,
}

impl Gateway {
    /// The mock at `broker_address` must answer `ApiVersions` in version 2 at most.
    pub fn start(broker_address: String) -> Result<Self> {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
        let config = ServerConfig::builder_with_provider(Arc::new(default_provider()))
            .with_protocol_versions(&[&TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.der().clone()], identity.signing_key.into())?;
        let (acceptor, runtime) = (TlsAcceptor::from(Arc::new(config)), Runtime::new()?);
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let port = listener.local_addr()?.port();
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (handshake, broker_address) = (acceptor.accept(socket), broker_address.clone());
                tokio::spawn(
                    async move { serve_client(handshake.await?, TcpStream::connect(broker_address).await?).await },
                );
            }
        });
        Ok(Self { port, certificate_pem: identity.cert.pem(), _runtime: runtime })
    }
}

async fn serve_client(mut client: impl AsyncRead + AsyncWrite + Unpin, mut broker: TcpStream) -> Result<()> {
    // The first two messages of the SCRAM exchange.
    let mut first_messages: Option<(String, String)> = None;
    loop {
        let request = read_frame(&mut client).await?;
        let mut body = request.clone();
        let (api_key, _version, mut reply) = (body.get_i16(), body.get_i16(), body.split_to(4).to_vec());
        let client_id_length = body.get_i16().max(0);
        body.advance(client_id_length as usize);
        let mut is_authenticated = false;
        match api_key {
            API_VERSIONS_KEY => {
                write_frame(&mut broker, &request).await?;
                reply = add_sasl_apis(read_frame(&mut broker).await?);
            }
            SASL_HANDSHAKE_KEY => {
                ensure!(&body[2..] == b"SCRAM-SHA-256", "the mechanism is {body:?}");
                reply.put_i16(0);
                reply.put_i32(1);
                reply.put_slice(&body);
            }
            SASL_AUTHENTICATE_KEY => {
                let message = str::from_utf8(&body[4..])?;
                let answer = match &first_messages {
                    None => Some(first_messages.insert(begin_scram(message)?).1.clone()),
                    Some((client_first, server_first)) => {
                        finish_scram(client_first, server_first, message)?.inspect(|_| is_authenticated = true)
                    }
                };
                let error_message = if answer.is_some() { "" } else { "invalid credentials" };
                reply.put_i16(if answer.is_some() { 0 } else { SASL_AUTHENTICATION_FAILED });
                reply.put_i16(error_message.len() as i16);
                reply.put_slice(error_message.as_bytes());
                let answer = answer.unwrap_or_default();
                reply.put_i32(answer.len() as i32);
                reply.put_slice(answer.as_bytes());
            }
            _ => bail!("request {api_key} precedes the authentication"),
        }
        write_frame(&mut client, &reply).await?;
        if is_authenticated {
            return Ok(tokio::io::copy_bidirectional(&mut client, &mut broker).await.map(drop)?);
        }
    }
}

/// Adds the two SASL requests to a successful `ApiVersions` response.
fn add_sasl_apis(mut response: Bytes) -> Vec<u8> {
    let mut extended = response.split_to(6).to_vec();
    if extended[4..] == [0, 0] {
        extended.put_i32(response.get_i32() + 2);
        [SASL_HANDSHAKE_KEY, 0, 1, SASL_AUTHENTICATE_KEY, 0, 0].into_iter().for_each(|field| extended.put_i16(field));
    }
    extended.put_slice(&response);
    extended
}

/// Returns the client's first message without its header, and the answer.
fn begin_scram(message: &str) -> Result<(String, String)> {
    let client_first = message.strip_prefix("n,,").context("the header is missing")?;
    let nonce = client_first.strip_prefix(&format!("n={USERNAME},r=")).context("the user is unknown")?;
    Ok((client_first.to_owned(), format!("r={nonce}server,s={},i={ITERATION_COUNT}", BASE64.encode(SALT))))
}

/// Returns the server's signature, or `None` if the proof in `client_final` is wrong.
fn finish_scram(client_first: &str, server_first: &str, client_final: &str) -> Result<Option<String>> {
    let (without_proof, proof) = client_final.rsplit_once(",p=").context("the proof is missing")?;
    let transcript = format!("{client_first},{server_first},{without_proof}");
    let sign = |key: &[u8], text: &str| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes());
    let mut salted_password = [0; 32];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ITERATION_COUNT, SALT, PASSWORD.as_bytes(), &mut salted_password);
    let client_key = sign(&salted_password, "Client Key");
    let signature = sign(digest::digest(&digest::SHA256, client_key.as_ref()).as_ref(), &transcript);
    let expected_proof = client_key.as_ref().iter().zip(signature.as_ref()).map(|(left, right)| left ^ right);
    let server_signature = sign(sign(&salted_password, "Server Key").as_ref(), &transcript);
    Ok(expected_proof.eq(BASE64.decode(proof)?).then(|| format!("v={}", BASE64.encode(server_signature))))
}

async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> Result<Bytes> {
    let mut frame = vec![0; stream.read_u32().await? as usize];
    stream.read_exact(&mut frame).await?;
    Ok(frame.into())
}

async fn write_frame(stream: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> Result<()> {
    stream.write_all(&[&(frame.len() as u32).to_be_bytes(), frame].concat()).await?;
    Ok(stream.flush().await?)
}
