//! Runs SQL.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use userseq_api::{SqlRequest, SqlResponse};
use userseq_formats::Format;
use userseq_model::{Error, ErrorCode, Result, catch_panic};
use userseq_sql::{Outcome, Parameter};

use super::ApiState;
use super::access::Caller;
use super::error::ApiResult;
use super::extract::{JsonBody, QueryString, RequestKey};
use super::queries::{FormatParameter, parse_result_format, send_result};

/// As in the PostgreSQL protocol.
const MAX_PARAMETER_COUNT: usize = u16::MAX as usize;

/// Runs SQL, and returns the result of its last statement as `json` or `arrow`. `docs/sql.md` describes the language.
#[utoipa::path(post, path = "/v1/sql", params(FormatParameter, ("Idempotency-Key" = Option<String>, Header)), request_body = SqlRequest, responses((status = OK, body = SqlResponse)))]
pub(super) async fn run_sql(
    State(api): ApiState,
    Extension(principal): Caller,
    QueryString(FormatParameter { format }): QueryString<FormatParameter>,
    RequestKey(request_key): RequestKey,
    JsonBody(SqlRequest { sql, parameters, variables }): JsonBody<SqlRequest>,
) -> ApiResult<Response> {
    let (content_type, encode): (_, fn(&Outcome) -> _) = match parse_result_format(format.as_deref())? {
        None => ("application/json", Outcome::encode_json),
        Some(format @ Format::Arrow) => (format.content_type(), Outcome::encode_arrow),
        Some(_) => return Err(Error::invalid_request("format must be json or arrow").into()),
    };
    if parameters.len() > MAX_PARAMETER_COUNT {
        let message = format!("parameters has over {MAX_PARAMETER_COUNT} values; pass a list as one array");
        return Err(Error::new(ErrorCode::TooLarge, message).into());
    }
    let parameters = parameters.into_iter().map(|json| Parameter::from_json(&json)).collect::<Result<Arc<[_]>>>()?;
    let principal = api.node.catalog().get_state().resolve_namespace(&principal, None).map_or(principal, Into::into);
    let (session, mut outcome) = (api.sql.open_session(), None);
    variables.iter().try_for_each(|(name, value)| session.set_variable(name, value))?;
    let content_key = request_key.bind(&(&principal.name, &sql));
    for (index, statement) in session.parse_statements(&principal, sql).await?.into_iter().enumerate() {
        let (statement, key) = (statement.with_parameters(parameters.clone()), request_key.bind(&(content_key, index)));
        outcome = Some(session.run_statement_once(&principal, &statement, key).await?);
    }
    let outcome = outcome.ok_or_else(|| Error::invalid_request("sql has no statement"))?;
    let body = api.environment.run_blocking(move || catch_panic(|| encode(&outcome))?).await?;
    Ok(send_result(api.node.query_memory_pool(), content_type, body))
}
