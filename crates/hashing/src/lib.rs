//! MD5, SHA-256 and S3 checksums of request bodies.
