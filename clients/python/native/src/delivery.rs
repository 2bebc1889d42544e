//! Shows whether a returned object was freed by an exception, which Python code cannot observe: the
//! interpreter hides the exception from `__del__` and from the callbacks of weak references.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::prelude::*;

#[pyclass(frozen, module = "basalt_ledger._native")]
#[derive(Default)]
pub struct Delivery(Arc<AtomicBool>);

#[pymethods]
impl Delivery {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    /// The returned object must be the guard's only owner.
    fn create_guard(&self) -> DeliveryGuard {
        DeliveryGuard(self.0.clone())
    }

    /// Whether a guard was freed while an exception was propagating.
    #[getter]
    fn is_interrupted(&self) -> bool {
        self.0.load(Relaxed)
    }
}

#[pyclass(frozen, module = "basalt_ledger._native")]
pub struct DeliveryGuard(Arc<AtomicBool>);

impl Drop for DeliveryGuard {
    fn drop(&mut self) {
        self.0.store(Python::try_attach(PyErr::occurred) == Some(true), Relaxed);
    }
}
