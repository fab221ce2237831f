# One request without credentials aborted a node

- **Found by** the stress tester, a model.
- **Symptom.** A request with `Date: Fri, 31 Dec 9999 23:59:59 GMT` ended the process. The clients tester, a model, also found that a retention until that day was refused or shown with another date.
- **Cause.** `jiff::Timestamp` ends on 30 December 9999, and `format_timestamp` called `expect` on the conversion of any parsed HTTP date.
- **Fix.** Dates are parsed and formatted through one pair of conversions to civil time, which covers all of that year and cannot panic. A reading of every `expect` and `unwrap` outside tests found no other that a request reaches.
- **Tests.** `s3_api/extreme_values.rs` has the case, and 4,000 seeded requests with values at their limits, with and without a signature.
