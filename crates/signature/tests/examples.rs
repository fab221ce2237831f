//! Signatures must equal those of the worked examples in the Amazon S3 API reference.

use std::time::{Duration, SystemTime};

use barrow_signature::{Credentials, parse_timestamp, payload};
use http::{Method, Request};
use sha2::{Digest, Sha256};

fn get_example_credentials() -> Credentials {
    Credentials {
        access_key: "AKIAIOSFODNN7EXAMPLE".into(),
        secret_key: "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY".into(),
        region: "us-east-1".into(),
    }
}

fn get_example_time() -> SystemTime {
    parse_timestamp("20130524T000000Z").unwrap()
}

fn compute_signature(request: http::request::Builder) -> String {
    let mut request = request.body(()).unwrap();
    let credentials = get_example_credentials();
    credentials.sign_request(&mut request, payload::EMPTY, get_example_time()).unwrap();
    request.headers()["authorization"].to_str().unwrap().rsplit('=').next().unwrap().to_owned()
}

#[test]
fn signs_headers() {
    let request = Request::get("https://examplebucket.s3.amazonaws.com/test.txt");
    assert_eq!(
        compute_signature(request.header("range", "bytes=0-9")),
        "f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"
    );
}

#[test]
fn sorts_and_reencodes_query_parameters() {
    let request = Request::get("https://examplebucket.s3.amazonaws.com/?prefix=%4a&max-keys=2");
    assert_eq!(
        compute_signature(request),
        "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7"
    );
}

#[test]
fn presigns_uri() {
    let uri = "https://examplebucket.s3.amazonaws.com/test.txt".parse().unwrap();
    let presigned = get_example_credentials()
        .presign_uri(&Method::GET, &uri, get_example_time(), Duration::from_secs(86_400))
        .unwrap();
    let signature = "aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404";
    assert!(presigned.to_string().ends_with(signature), "{presigned}");
}

#[test]
fn chains_chunk_signatures() {
    let mut request = Request::put("https://s3.amazonaws.com/examplebucket/chunkObject.txt")
        .header("x-amz-storage-class", "REDUCED_REDUNDANCY")
        .header("content-encoding", "aws-chunked")
        .header("x-amz-decoded-content-length", "66560")
        .header("content-length", "66824")
        .body(())
        .unwrap();
    let mut signer = get_example_credentials()
        .sign_request(&mut request, payload::SIGNED_CHUNKS, get_example_time())
        .unwrap();
    for (size, expected) in [
        (65_536, "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648"),
        (1_024, "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497"),
        (0, "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9"),
    ] {
        let digest = Sha256::digest(vec![b'a'; size]).into();
        assert_eq!(signer.sign_chunk(&digest).to_string(), expected);
    }
}
