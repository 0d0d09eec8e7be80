//! `regexp_match`. DataFusion omits a group that has not matched, which shifts the later ones.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, ListBuilder, StringViewBuilder};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{exec_datafusion_err, not_impl_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};
use regex::RegexBuilder;

use crate::error::Result;

pub(super) fn create_regexp_match() -> ScalarUDF {
    let signatures = [2, 3].map(|count| Signature::string(count, Volatility::Immutable).type_signature);
    RegexpMatch(Signature::one_of(signatures.into(), Volatility::Immutable)).into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct RegexpMatch(Signature);

impl ScalarUDFImpl for RegexpMatch {
    fn name(&self) -> &str {
        "regexp_match"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::new_list(DataType::Utf8View, true))
    }

    fn invoke_with_args(
        &self,
        ScalarFunctionArgs { args, number_rows, .. }: ScalarFunctionArgs,
    ) -> Result<ColumnarValue> {
        let constants = Vec::from_iter(args[1..].iter().map(|argument| match argument {
            ColumnarValue::Scalar(value) => value.try_as_str().flatten(),
            ColumnarValue::Array(_) => None,
        }));
        let ([Some(pattern)] | [Some(pattern), Some("i")]) = constants[..] else {
            return not_impl_err!("regexp_match, unless its pattern is a constant and its only flag is i");
        };
        let pattern = RegexBuilder::new(pattern).case_insensitive(args.len() > 2).build();
        let pattern = pattern.map_err(|error| exec_datafusion_err!("{error}"))?;
        let (texts, mut lists) = (
            args[0].cast_to(&DataType::Utf8View, None)?.into_array(number_rows)?,
            ListBuilder::new(StringViewBuilder::new()),
        );
        for text in texts.as_string_view() {
            let captures = text.and_then(|text| pattern.captures(text));
            let groups = captures.as_ref().map(|captures| captures.iter().skip(usize::from(captures.len() > 1)));
            lists.append_option(groups.map(|groups| groups.map(|group| group.map(|group| group.as_str()))));
        }
        Ok(ColumnarValue::Array(Arc::new(lists.finish())))
    }
}
