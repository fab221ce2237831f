//! The S3 and admin HTTP API.
