//! S3 and admin client for the tools and tests.
