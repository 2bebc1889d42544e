# The TypeScript SDK dropped getters and inherited fields

Found by a model that tested the SDKs.

**Symptom.** An order whose `validUntilMs` was a getter was signed without a deadline, and paid after it. A statement's bounds and a feed's account were dropped alike.

**Cause.** `Object.entries` and the spread syntax see only own enumerable properties.

**Fix.** `copyFields` reads everything that a property access would find, except methods, and every argument passes through it. A getter that is no field of the order is refused like a misspelled field. Refusing all
class instances would have been shorter, but breaks programs whose classes have plain fields.

**Tests.** "reads the getters and the inherited fields of orders and options".
