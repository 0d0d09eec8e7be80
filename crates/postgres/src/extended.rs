//! The extended query protocol. A statement is planned again for each execution, with the values of its parameters.

use std::fmt::Debug;
use std::sync::Arc;

use arrow_pg::datatypes::into_pg_type;
use async_trait::async_trait;
use futures::Sink;
use parking_lot::Mutex;
use pgwire::api::Type;
use pgwire::api::portal::{Format, Portal};
use pgwire::api::query::ExtendedQueryHandler;
use pgwire::api::results::{DescribePortalResponse, DescribeStatementResponse, FieldInfo, Response};
use pgwire::api::stmt::{QueryParser, StoredStatement};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage;
use userseq_model::Error;
use userseq_sql::arrow::datatypes::SchemaRef;
use userseq_sql::{Description, Parameter, Statement};

use crate::Connection;
use crate::encoding::describe_columns;
use crate::errors::{convert_error, run_conversion};
use crate::parameters::{create_placeholder, decode_parameters};

#[derive(Clone)]
pub(crate) struct ExtendedHandler(pub Arc<Connection>);

/// A statement, and what the client was last told about it.
pub(crate) struct PreparedStatement {
    statement: Statement,
    parameter_types: Mutex<Vec<Type>>,
    schema: Mutex<Option<SchemaRef>>,
}

type Prepared = Arc<PreparedStatement>;

impl ExtendedHandler {
    async fn describe(&self, prepared: &Prepared, parameters: Vec<Parameter>) -> PgWireResult<Description> {
        let (principal, statement) = (self.0.authenticate().await?, prepared.statement.with_parameters(parameters));
        let description = self.0.session.describe_statement(&principal, &statement).await;
        let description = description.map_err(|error| convert_error(error, statement.source_text()))?;
        prepared.schema.lock().clone_from(&description.schema);
        Ok(description)
    }
}

fn read_parameters(portal: &Portal<Prepared>) -> PgWireResult<Vec<Parameter>> {
    run_conversion(|| decode_parameters(portal, &portal.statement.statement.parameter_types.lock()))
}

#[async_trait]
impl QueryParser for ExtendedHandler {
    type Statement = Prepared;

    async fn parse_sql<C: Sync>(&self, _: &C, text: &str, _: &[Option<Type>]) -> PgWireResult<Option<Prepared>> {
        let mut statements =
            self.0.session.parse_statements(text.to_owned()).await.map_err(|error| convert_error(error, text))?;
        if statements.len() > 1 {
            return Err(convert_error(
                Error::invalid_request("a prepared statement cannot have several statements"),
                text,
            ));
        }
        let prepare =
            |statement| PreparedStatement { statement, parameter_types: Mutex::default(), schema: Mutex::default() };
        Ok(statements.pop().map(prepare).map(Arc::new))
    }

    fn get_parameter_types(&self, prepared: &Prepared) -> PgWireResult<Vec<Type>> {
        Ok(prepared.parameter_types.lock().clone())
    }

    fn get_result_schema(&self, prepared: &Prepared, format: Option<&Format>) -> PgWireResult<Vec<FieldInfo>> {
        let format = format.unwrap_or(&Format::UnifiedText);
        prepared.schema.lock().as_ref().map_or(Ok(Vec::new()), |schema| describe_columns(schema, format))
    }
}

#[async_trait]
impl ExtendedQueryHandler for ExtendedHandler {
    type Statement = Prepared;
    type QueryParser = Self;

    fn query_parser(&self) -> Arc<Self> {
        Arc::new(self.clone())
    }

    async fn do_describe_statement<C: Send>(
        &self,
        _: &mut C,
        stored: &StoredStatement<Prepared>,
    ) -> PgWireResult<DescribeStatementResponse> {
        let (prepared, declared_types) = (&stored.statement, &stored.parameter_types);
        let placeholders = declared_types.iter().map(|declared_type| create_placeholder(declared_type.as_ref()));
        let implied_types = self.describe(prepared, placeholders.collect()).await?.parameter_types;
        let types = (0..declared_types.len().max(implied_types.len())).map(|index| {
            let implied_type = || into_pg_type(implied_types.get(index)?.as_ref()?).ok();
            declared_types.get(index).cloned().flatten().or_else(implied_type).unwrap_or(Type::TEXT)
        });
        *prepared.parameter_types.lock() = types.collect();
        Ok(DescribeStatementResponse::new(self.get_parameter_types(prepared)?, self.get_result_schema(prepared, None)?))
    }

    async fn do_describe_portal<C: Send>(
        &self,
        _: &mut C,
        portal: &Portal<Prepared>,
    ) -> PgWireResult<DescribePortalResponse> {
        let prepared = &portal.statement.statement;
        self.describe(prepared, read_parameters(portal)?).await?;
        self.get_result_schema(prepared, Some(&portal.result_column_format)).map(DescribePortalResponse::new)
    }

    async fn do_query<C>(&self, client: &mut C, portal: &Portal<Prepared>, _: usize) -> PgWireResult<Response>
    where
        C: Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::Error: Debug,
        PgWireError: From<C::Error>,
    {
        let prepared = &portal.statement.statement;
        let (statement, schema) =
            (prepared.statement.with_parameters(read_parameters(portal)?), prepared.schema.lock().clone());
        self.0.answer_statement(client, &statement, &portal.result_column_format, schema).await
    }
}
