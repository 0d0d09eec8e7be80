//! Functions that a rewrite puts into a plan.

use std::fmt;
use std::hash::{Hash, Hasher};

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, cast,
};

use crate::error::Result;

type Implementation = dyn Fn(&[ColumnarValue]) -> Result<ColumnarValue> + Send + Sync;

/// Returns a function that equals any other of the same name and types, so those must compute the same. DataFusion's own
/// closures are never equal, and an expression in `GROUP BY` would not match its copy in the select list.
pub(crate) fn create_kernel(
    name: &str,
    input_types: Vec<DataType>,
    output_type: DataType,
    implementation: impl Fn(&[ColumnarValue]) -> Result<ColumnarValue> + Send + Sync + 'static,
) -> ScalarUDF {
    let identity = (name.to_owned(), Signature::exact(input_types, Volatility::Immutable), output_type);
    Kernel { identity, implementation: Box::new(implementation) }.into()
}

/// Returns a call of a [kernel](create_kernel) on `argument`, which is cast to `input_type`.
pub(crate) fn apply_kernel(
    name: &str,
    (argument, input_type): (Expr, DataType),
    output_type: DataType,
    convert: impl Fn(&dyn Array) -> Result<ArrayRef> + Send + Sync + 'static,
) -> Expr {
    let invoke = move |arguments: &[ColumnarValue]| Ok(ColumnarValue::Array(convert(&arguments[0].to_array(1)?)?));
    create_kernel(name, vec![input_type.clone()], output_type, invoke).call(vec![cast(argument, input_type)])
}

struct Kernel {
    /// The name, the input types and the output type.
    identity: (String, Signature, DataType),
    implementation: Box<Implementation>,
}

impl ScalarUDFImpl for Kernel {
    fn name(&self) -> &str {
        &self.identity.0
    }

    fn signature(&self) -> &Signature {
        &self.identity.1
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.identity.2.clone())
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        (self.implementation)(&arguments.args)
    }
}

impl PartialEq for Kernel {
    fn eq(&self, other: &Self) -> bool {
        self.identity == other.identity
    }
}

impl Eq for Kernel {}

impl Hash for Kernel {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.identity.hash(hasher);
    }
}

impl fmt::Debug for Kernel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.identity.fmt(formatter)
    }
}
