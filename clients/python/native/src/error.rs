//! The conversion of failures. `basalt_ledger.errors` makes the exceptions.

use basalt_binding::Failure;
use pyo3::prelude::*;

pub type Result<T, E = Error> = std::result::Result<T, E>;

pub struct Error(Failure);

impl Error {
    pub fn from_value(message: impl std::fmt::Display) -> Self {
        Self(Failure::from_value(message))
    }
}

impl<T: Into<Failure>> From<T> for Error {
    fn from(failure: T) -> Self {
        Self(failure.into())
    }
}

impl From<Error> for PyErr {
    fn from(Error(failure): Error) -> Self {
        let text = serde_json::to_string(&failure).expect("a failure has only string keys");
        Python::attach(|python| {
            let errors = python.import("basalt_ledger.errors");
            let error = errors.and_then(|errors| errors.call_method1("parse_error", (text,)));
            error.map_or_else(|error| error, Self::from_value)
        })
    }
}
