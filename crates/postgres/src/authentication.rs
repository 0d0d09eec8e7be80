//! Starts a session. Any user and database are accepted; on a secured cluster, the password is a token.

use std::fmt::Debug;

use async_trait::async_trait;
use futures::{Sink, SinkExt};
use pgwire::api::auth::{self, DefaultServerParameterProvider, StartupHandler};
use pgwire::api::{ClientInfo, PgWireConnectionState, PidSecretKeyGenerator, RandomPidSecretKeyGenerator};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::startup::Authentication;
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage};
use userseq_model::{Error, ErrorCode, Principal};
use userseq_service::AUDIT_TARGET;
use userseq_sql::{POSTGRES_VERSION, is_effective_variable};

use crate::Connection;
use crate::errors::{FORBIDDEN_STATE, UNAUTHORIZED_STATE, convert_error};

impl Connection {
    pub(crate) async fn authenticate(&self) -> PgWireResult<Principal> {
        if self.server.acceptor.is_none() {
            return Ok(Principal::for_address(self.remote_address.ip()));
        }
        let principal = self.server.authenticator.authenticate(self.token.get().map_or("", String::as_str)).await;
        principal.map_err(|error| convert_error(error, ""))
    }

    /// Writes `error` to the audit log if HTTP would answer it with 401 or 403.
    pub(crate) fn audit_refusal(&self, error: &PgWireError) {
        let status: u16 = match error {
            PgWireError::UserError(info) if info.code == UNAUTHORIZED_STATE => 401,
            PgWireError::UserError(info) if info.code == FORBIDDEN_STATE => 403,
            _ => return,
        };
        let principal = self.token.get().and_then(|token| self.server.authenticator.verify_signature(token).ok());
        let (caller, remote_address) = (principal.as_ref().map_or("", |it| it.name.as_str()), self.remote_address);
        tracing::info!(target: AUDIT_TARGET, caller, %remote_address, protocol = "postgres", status);
    }
}

/// Returns an error that closes the connection.
fn refuse_connection(reason: impl ToString) -> PgWireError {
    convert_error(Error::new(ErrorCode::Unauthorized, reason.to_string()), "")
}

#[async_trait]
impl StartupHandler for Connection {
    async fn on_startup<C>(&self, client: &mut C, message: PgWireFrontendMessage) -> PgWireResult<()>
    where
        C: ClientInfo + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let is_secured = self.server.acceptor.is_some();
        if is_secured && !client.is_secure() {
            return Err(refuse_connection("this cluster requires TLS; connect with sslmode=verify-full"));
        }
        match message {
            PgWireFrontendMessage::Startup(startup) => {
                auth::protocol_negotiation(client, &startup).await?;
                for (name, value) in startup.parameters.iter().filter(|(name, _)| is_effective_variable(name)) {
                    self.session.set_variable(name, value).map_err(refuse_connection)?;
                }
                let options =
                    startup.parameters.get("options").into_iter().flat_map(|options| options.split_whitespace());
                for (name, value) in options.filter_map(|option| option.split_once('=')) {
                    let name = name.trim_start_matches("--").trim_start_matches("-c");
                    self.session.set_variable(name, value).map_err(refuse_connection)?;
                }
                if is_secured {
                    client.set_state(PgWireConnectionState::AuthenticationInProgress);
                    return Ok(client
                        .send(PgWireBackendMessage::Authentication(Authentication::CleartextPassword))
                        .await?);
                }
            }
            PgWireFrontendMessage::PasswordMessageFamily(message) => {
                let password = message.into_password()?.password;
                let token = self.token.get_or_init(|| password);
                self.server.authenticator.authenticate(token).await.map_err(refuse_connection)?;
            }
            _ => return Err(refuse_connection("expected a startup message or a password")),
        }
        let (process_id, secret_key) = RandomPidSecretKeyGenerator::default().generate(client);
        let (cancellation, registration) = self.server.cancellations.register(process_id, secret_key.clone());
        client.set_pid_and_secret_key(process_id, secret_key);
        client.session_extensions().insert(cancellation);
        client.session_extensions().insert(registration);
        let mut parameters = DefaultServerParameterProvider::default();
        parameters.server_version = POSTGRES_VERSION.to_owned();
        parameters.client_encoding = Some("UTF8".to_owned());
        parameters.is_superuser = false;
        parameters.time_zone = self.get_time_zone();
        auth::finish_authentication(client, &parameters).await
    }
}
