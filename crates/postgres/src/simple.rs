//! The simple query protocol, and how any statement is answered.

use std::fmt::Debug;

use async_trait::async_trait;
use futures::{Sink, SinkExt};
use pgwire::api::portal::Format;
use pgwire::api::query::SimpleQueryHandler;
use pgwire::api::results::{Response, Tag};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage;
use pgwire::messages::startup::ParameterStatus;
use userseq_api::SqlRead;
use userseq_sql::arrow::datatypes::SchemaRef;
use userseq_sql::{Outcome, Statement};

use crate::Connection;
use crate::encoding::encode_rows;
use crate::errors::convert_error;

#[async_trait]
impl SimpleQueryHandler for Connection {
    async fn do_query<C>(&self, client: &mut C, text: &str) -> PgWireResult<Vec<Response>>
    where
        C: Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let statements =
            self.session.parse_statements(text.to_owned()).await.map_err(|error| convert_error(error, text))?;
        let mut responses = Vec::from_iter(statements.is_empty().then_some(Response::EmptyQuery));
        for statement in &statements {
            match self.answer_statement(client, statement, &Format::UnifiedText, None).await {
                Ok(response) => responses.push(response),
                Err(error) if responses.is_empty() => return Err(error),
                Err(error) => {
                    responses.push(Response::Error(Box::new(error.into())));
                    break;
                }
            }
        }
        Ok(responses)
    }
}

impl Connection {
    pub(crate) fn get_time_zone(&self) -> String {
        self.session.get_variable("timezone").expect("the variable exists")
    }

    /// `described_schema` has the columns that the client was told to expect, if any.
    pub(crate) async fn answer_statement<C>(
        &self,
        client: &mut C,
        statement: &Statement,
        format: &Format,
        described_schema: Option<SchemaRef>,
    ) -> PgWireResult<Response>
    where
        C: Sink<PgWireBackendMessage> + Unpin,
        PgWireError: From<C::Error>,
    {
        let (time_zone, convert) = (self.get_time_zone(), |error| convert_error(error, statement.source_text()));
        let mut rows =
            match self.session.run_statement(&self.authenticate().await?, statement).await.map_err(convert)? {
                Outcome::Rows(rows) => rows,
                Outcome::Done(tag @ "BEGIN") => return Ok(Response::TransactionStart(Tag::new(tag))),
                Outcome::Done(tag @ ("COMMIT" | "ROLLBACK")) => return Ok(Response::TransactionEnd(Tag::new(tag))),
                Outcome::Done(tag) => {
                    if self.get_time_zone() != time_zone {
                        let status = ParameterStatus::new("TimeZone".to_owned(), self.get_time_zone());
                        client.feed(PgWireBackendMessage::ParameterStatus(status)).await?;
                    }
                    return Ok(Response::Execution(Tag::new(tag)));
                }
            };
        if let Some(SqlRead { snapshot, watermark, warnings, .. }) = rows.read.take() {
            let notice = ("NOTICE", "00000", format!("snapshot {snapshot}, watermark {watermark}"));
            for (severity, state, message) in
                warnings.into_iter().map(|warning| ("WARNING", "01000", warning)).chain([notice])
            {
                let info = ErrorInfo::new(severity.to_owned(), state.to_owned(), message);
                client.feed(PgWireBackendMessage::NoticeResponse(info.into())).await?;
            }
        }
        if let Some(schema) = described_schema {
            rows = rows.cast_columns(&schema).map_err(convert)?;
        }
        encode_rows(rows, format).map(Response::Query)
    }
}
