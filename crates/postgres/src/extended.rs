//! The extended query protocol. A statement is planned again for each execution, with the values of its parameters.
//!
//! Invariant: whatever a connection keeps under a name is charged to its caller.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_pg::datatypes::into_pg_type;
use futures::SinkExt;
use parking_lot::Mutex;
use pgwire::api::Type;
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{Bind, BindComplete, Execute, Parse, ParseComplete};
use pgwire::messages::response::EmptyQueryResponse;
use userseq_model::Error;
use userseq_sql::arrow::datatypes::SchemaRef;
use userseq_sql::{ConnectionCharge, Description, Parameter, Statement};

use crate::cursors::Cursor;
use crate::encoding::{conform_rows, describe_columns, get_format};
use crate::errors::{convert_error, run_conversion};
use crate::parameters::{create_placeholder, decode_parameter};
use crate::{Client, Connection};

/// That of a statement or a portal without its texts, parameters and columns.
const OBJECT_BYTES: usize = 1024;
/// That of a parameter or a column without its text, also in a cursor.
const FIELD_BYTES: usize = 256;
/// A connection has one unnamed statement and one unnamed portal. So `DEALLOCATE` works when its caller is at the limit.
const MAX_UNCHARGED_BYTES: usize = 64 << 10;

/// The prepared statements and the portals of a connection. The name of the unnamed ones is empty.
#[derive(Default)]
pub(crate) struct NamedObjects {
    statements: HashMap<String, Arc<PreparedStatement>>,
    portals: HashMap<String, Portal>,
}

struct PreparedStatement {
    name: String,
    /// Absent if the text is empty.
    statement: Option<Statement>,
    declared_types: Vec<Option<Type>>,
    /// What the client was last told about the statement or one of its portals, and may use for later portals.
    description: Mutex<Arc<SentDescription>>,
    _charge: Option<ConnectionCharge>,
}

#[derive(Default)]
struct SentDescription {
    parameter_types: Vec<Type>,
    schema: Option<SchemaRef>,
    _charge: Option<ConnectionCharge>,
}

struct Portal {
    prepared: Arc<PreparedStatement>,
    parameters: Arc<[Parameter]>,
    format_codes: Vec<i16>,
    description: Arc<SentDescription>,
    /// Present once it has been executed.
    cursor: Option<Arc<Cursor>>,
    _charge: Option<ConnectionCharge>,
}

impl NamedObjects {
    /// Without a `name`, drops all that have one.
    pub fn drop_statements(&mut self, name: Option<&str>) {
        match name {
            Some(name) => drop(self.statements.remove(name)),
            None => self.statements.retain(|name, _| name.is_empty()),
        }
    }

    /// Without a `name`, closes all.
    pub fn close_portals(&mut self, name: Option<&str>) {
        match name {
            Some(name) => drop(self.portals.remove(name)),
            None => self.portals.clear(),
        }
    }

    fn get_statement(&self, name: &str) -> PgWireResult<Arc<PreparedStatement>> {
        self.statements.get(name).cloned().ok_or_else(|| PgWireError::StatementNotFound(name.to_owned()))
    }

    fn get_portal(&mut self, name: &str) -> PgWireResult<&mut Portal> {
        self.portals.get_mut(name).ok_or_else(|| {
            let message = format!("portal {name:?} does not exist; a cursor ends with its transaction");
            PgWireError::UserError(ErrorInfo::new("ERROR".into(), "34000".into(), message).into())
        })
    }
}

impl Connection {
    async fn charge_object(&self, name: &str, byte_count: usize) -> PgWireResult<Option<ConnectionCharge>> {
        if name.is_empty() && byte_count <= MAX_UNCHARGED_BYTES {
            return Ok(None);
        }
        let charge =
            self.server.sql.charge_connection(&self.authenticate().await?, OBJECT_BYTES + 2 * name.len() + byte_count);
        charge.map(Some).map_err(|error| convert_error(error, ""))
    }

    pub(crate) async fn prepare_statement(
        &self,
        client: &mut impl Client,
        objects: &mut NamedObjects,
        Parse { name, query: text, type_oids, .. }: Parse,
    ) -> PgWireResult<()> {
        let (name, mut statements) = (name.unwrap_or_default(), self.parse_statements(&text).await?);
        if statements.len() > 1 {
            let error = Error::invalid_request("a prepared statement cannot have several statements");
            return Err(convert_error(error, &text));
        }
        // A statement also has its text without constants.
        let charge = self.charge_object(&name, 2 * text.len() + FIELD_BYTES * type_oids.len()).await?;
        let prepared = PreparedStatement {
            name: name.clone(),
            statement: statements.pop(),
            declared_types: type_oids.into_iter().map(Type::from_oid).collect(),
            description: Mutex::default(),
            _charge: charge,
        };
        objects.statements.insert(name, prepared.into());
        Ok(client.feed(PgWireBackendMessage::ParseComplete(ParseComplete::new())).await?)
    }

    pub(crate) async fn create_portal(
        &self,
        client: &mut impl Client,
        objects: &mut NamedObjects,
        message: Bind,
    ) -> PgWireResult<()> {
        let prepared = objects.get_statement(message.statement_name.as_deref().unwrap_or_default())?;
        let description = prepared.description.lock().clone();
        let decode = |(index, bytes): (usize, &Option<_>)| {
            let declared_type = prepared.declared_types.get(index).and_then(Option::as_ref);
            let value_type = declared_type.or(description.parameter_types.get(index)).unwrap_or(&Type::UNKNOWN);
            let format = get_format(&message.parameter_format_codes, index);
            decode_parameter(index + 1, bytes.as_ref(), value_type, format).map_err(|error| convert_error(error, ""))
        };
        let parameters: Arc<[_]> = run_conversion(|| message.parameters.iter().enumerate().map(decode).collect())?;
        let (name, format_codes) = (message.portal_name.unwrap_or_default(), message.result_column_format_codes);
        let parameter_bytes: usize = parameters.iter().map(|it| FIELD_BYTES + it.get_text().len()).sum();
        let charge = self.charge_object(&name, parameter_bytes + size_of_val(&format_codes[..])).await?;
        let portal = Portal { prepared, parameters, format_codes, description, cursor: None, _charge: charge };
        objects.portals.insert(name, portal);
        Ok(client.feed(PgWireBackendMessage::BindComplete(BindComplete::new())).await?)
    }

    pub(crate) async fn describe_statement(
        &self,
        client: &mut impl Client,
        objects: &NamedObjects,
        name: &str,
    ) -> PgWireResult<()> {
        let prepared = objects.get_statement(name)?;
        let declared_types = &prepared.declared_types;
        let placeholders = declared_types.iter().map(|declared_type| create_placeholder(declared_type.as_ref()));
        let Description { parameter_types: implied_types, schema } =
            self.plan_statement(&prepared, placeholders.collect()).await?;
        let types = Vec::from_iter((0..declared_types.len().max(implied_types.len())).map(|index| {
            let implied_type = || into_pg_type(implied_types.get(index)?.as_ref()?).ok();
            declared_types.get(index).cloned().flatten().or_else(implied_type).unwrap_or(Type::TEXT)
        }));
        let parameters = ParameterDescription::new(types.iter().map(Type::oid).collect());
        let columns = describe_result(schema.as_ref(), &[])?;
        let description = self.create_description(name, types, schema).await?;
        *prepared.description.lock() = description;
        client.feed(PgWireBackendMessage::ParameterDescription(parameters)).await?;
        Ok(client.feed(columns).await?)
    }

    pub(crate) async fn describe_portal(
        &self,
        client: &mut impl Client,
        objects: &mut NamedObjects,
        name: &str,
    ) -> PgWireResult<()> {
        let portal = objects.get_portal(name)?;
        if portal.cursor.is_none() {
            let schema = self.plan_statement(&portal.prepared, portal.parameters.clone()).await?.schema;
            let types = portal.description.parameter_types.clone();
            let owner_name = if name.is_empty() { &portal.prepared.name } else { name };
            portal.description = self.create_description(owner_name, types, schema).await?;
            *portal.prepared.description.lock() = portal.description.clone();
        }
        Ok(client.feed(describe_result(portal.description.schema.as_ref(), &portal.format_codes)?).await?)
    }

    async fn plan_statement(
        &self,
        prepared: &PreparedStatement,
        parameters: Arc<[Parameter]>,
    ) -> PgWireResult<Description> {
        let Some(statement) = &prepared.statement else { return Ok(Description::default()) };
        let (principal, statement) = (self.authenticate().await?, statement.with_parameters(parameters));
        let description = self.session.describe_statement(&principal, &statement).await;
        description.map_err(|error| convert_error(error, statement.source_text()))
    }

    /// Returns a description that is charged like an object of this `name`.
    async fn create_description(
        &self,
        name: &str,
        parameter_types: Vec<Type>,
        schema: Option<SchemaRef>,
    ) -> PgWireResult<Arc<SentDescription>> {
        let column_bytes = schema.iter().flat_map(|schema| schema.fields()).map(|field| FIELD_BYTES + field.size());
        let byte_count = column_bytes.sum::<usize>() + FIELD_BYTES * parameter_types.len();
        Ok(Arc::new(SentDescription { parameter_types, schema, _charge: self.charge_object(name, byte_count).await? }))
    }

    pub(crate) async fn execute_portal(
        &self,
        client: &mut impl Client,
        objects: &mut NamedObjects,
        Execute { name, max_rows: max_row_count, .. }: Execute,
    ) -> PgWireResult<()> {
        let name = name.unwrap_or_default();
        let max_row_count = usize::try_from(max_row_count).ok().filter(|count| *count > 0).unwrap_or(usize::MAX);
        let portal = objects.get_portal(&name)?;
        if let Some(cursor) = &portal.cursor {
            self.authenticate().await?;
            return cursor.send_rows(client, max_row_count).await;
        }
        let Some(statement) =
            portal.prepared.statement.as_ref().map(|it| it.with_parameters(portal.parameters.clone()))
        else {
            return Ok(client.feed(PgWireBackendMessage::EmptyQueryResponse(EmptyQueryResponse::new())).await?);
        };
        let Some(mut rows) = self.run_statement(client, objects, &statement).await? else { return Ok(()) };
        let portal = objects.get_portal(&name)?;
        match &portal.description.schema {
            Some(schema) => rows = conform_rows(rows, schema)?,
            None => portal.description = self.create_description(&name, Vec::new(), Some(rows.schema.clone())).await?,
        }
        let cursor = portal.cursor.insert(self.server.cursors.open_cursor(rows, &portal.format_codes)?);
        cursor.send_rows(client, max_row_count).await
    }
}

fn describe_result(schema: Option<&SchemaRef>, format_codes: &[i16]) -> PgWireResult<PgWireBackendMessage> {
    schema.map_or(Ok(PgWireBackendMessage::NoData(NoData::new())), |schema| describe_columns(schema, format_codes))
}
