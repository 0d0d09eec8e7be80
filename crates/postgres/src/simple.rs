//! The simple query protocol, and how any statement is answered.

use futures::SinkExt;
use pgwire::api::results::Tag;
use pgwire::error::{ErrorInfo, PgWireResult};
use pgwire::messages::PgWireBackendMessage;
use pgwire::messages::response::{EmptyQueryResponse, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use userseq_api::SqlRead;
use userseq_sql::{ConnectionChange, Outcome, Rows, Statement};

use crate::encoding::describe_columns;
use crate::errors::convert_error;
use crate::extended::NamedObjects;
use crate::{Client, Connection};

impl Connection {
    pub(crate) fn get_time_zone(&self) -> String {
        self.session.get_variable("timezone").expect("the variable exists")
    }

    pub(crate) async fn parse_statements(&self, text: &str) -> PgWireResult<Vec<Statement>> {
        let statements = self.session.parse_statements(&self.authenticate().await?, text.to_owned()).await;
        statements.map_err(|error| convert_error(error, text))
    }

    /// Sends the result of each statement of `text` before it runs the next.
    pub(crate) async fn answer_query(
        &self,
        client: &mut impl Client,
        objects: &mut NamedObjects,
        text: &str,
    ) -> PgWireResult<()> {
        let statements = self.parse_statements(text).await?;
        if statements.is_empty() {
            client.feed(PgWireBackendMessage::EmptyQueryResponse(EmptyQueryResponse::new())).await?;
        }
        for statement in &statements {
            if let Some(rows) = self.run_statement(client, objects, statement).await? {
                let description = describe_columns(&rows.schema, &[])?;
                let cursor = self.server.cursors.open_cursor(rows, &[])?;
                client.feed(description).await?;
                cursor.send_rows(client, usize::MAX).await?;
            }
        }
        Ok(())
    }

    /// Returns the rows of a query, whose notices it has sent. It answers any other statement in full.
    pub(crate) async fn run_statement(
        &self,
        client: &mut impl Client,
        objects: &mut NamedObjects,
        statement: &Statement,
    ) -> PgWireResult<Option<Rows>> {
        let time_zone = self.get_time_zone();
        let outcome = self.session.run_statement(&self.authenticate().await?, statement).await;
        let tag = match outcome.map_err(|error| convert_error(error, statement.source_text()))? {
            Outcome::Rows(mut rows) => {
                for notice in rows.read.take().map_or(Vec::new(), list_notices) {
                    client.feed(notice).await?;
                }
                return Ok(Some(rows));
            }
            Outcome::Done(tag) => tag,
            Outcome::Change(tag, change) => {
                match change {
                    ConnectionChange::StartTransaction => client.set_transaction_status(TransactionStatus::Transaction),
                    ConnectionChange::EndTransaction => {
                        client.set_transaction_status(TransactionStatus::Idle);
                        objects.close_portals(None);
                    }
                    ConnectionChange::Deallocate(name) => objects.drop_statements(name.as_deref()),
                    ConnectionChange::Close(name) => objects.close_portals(name.as_deref()),
                    ConnectionChange::DiscardAll => *objects = NamedObjects::default(),
                }
                tag
            }
        };
        if self.get_time_zone() != time_zone {
            let status = ParameterStatus::new("TimeZone".to_owned(), self.get_time_zone());
            client.feed(PgWireBackendMessage::ParameterStatus(status)).await?;
        }
        client.feed(PgWireBackendMessage::CommandComplete(Tag::new(tag).into())).await?;
        Ok(None)
    }
}

fn list_notices(SqlRead { snapshot, watermark, warnings, .. }: SqlRead) -> Vec<PgWireBackendMessage> {
    let notice = ("NOTICE", "00000", format!("snapshot {snapshot}, watermark {watermark}"));
    let notices = warnings.into_iter().map(|warning| ("WARNING", "01000", warning)).chain([notice]);
    notices
        .map(|(severity, state, message)| {
            PgWireBackendMessage::NoticeResponse(ErrorInfo::new(severity.to_owned(), state.to_owned(), message).into())
        })
        .collect()
}
