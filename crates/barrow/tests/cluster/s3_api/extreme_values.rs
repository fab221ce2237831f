//! Whole requests with values at their limits, before and after authentication. Each gets a
//! response, and the cluster fails the test if a node has panicked.

use anyhow::{Context, Result};
use barrow_client::{Client, Method};
use barrow_signature::encode_component;
use fastrand::Rng;

use super::wire::{RawConnection, sign_head};
use super::{build_request, get_code, start_small_cluster};
use crate::BUCKET;

const REQUEST_COUNT: usize = 4000;

/// A request line, then headers, then a body, separated by `|`. `<<` and `>>` enclose a valid value
/// that a request may replace. `UPLOAD` and `VERSION` stand for existing ids.
const TEMPLATES: &[&str] = &[
    "GET /?max-buckets=<<1>>&prefix=<<m>>&continuation-token=<<>>|",
    "GET /<<masters>>?list-type=2&max-keys=<<1>>&start-after=<<a>>&delimiter=<</>>&prefix=<<>>|",
    "GET /masters?list-type=2&continuation-token=<<>>&encoding-type=<<url>>|",
    "GET /masters?marker=<<a>>&max-keys=<<1>>&delimiter=<</>>&prefix=<<>>|",
    "GET /masters?versions&key-marker=<<object>>&version-id-marker=<<VERSION>>&max-keys=<<1>>|",
    "GET /masters?uploads&key-marker=<<open>>&upload-id-marker=<<UPLOAD>>&max-uploads=<<1>>|",
    "GET /masters/open?uploadId=<<UPLOAD>>&part-number-marker=<<0>>&max-parts=<<1>>|",
    "GET /masters/<<object>>?versionId=<<VERSION>>&response-expires=<<0>>|range:bytes=<<0>>-<<1>>|",
    "GET /masters/object?partNumber=<<1>>|if-modified-since:<<2020-01-01T00:00:00Z>>|",
    "GET /masters/object|range:bytes=-<<1>>|if-range:<<x>>|if-unmodified-since:<<x>>|",
    "HEAD /masters/<<object>>|if-match:<<*>>|if-none-match:<<x>>|x-amz-checksum-mode:<<ENABLED>>|",
    "GET /masters/object?attributes|x-amz-object-attributes:<<ObjectParts>>|x-amz-max-parts:<<1>>\
     |x-amz-part-number-marker:<<0>>|",
    "PUT /masters/<<new>>|x-amz-meta-a:<<b>>|expires:<<0>>|x-amz-tagging:<<a>>=<<b>>|text",
    "PUT /masters/new|amz-sdk-invocation-id:<<1>>|amz-sdk-request:attempt=<<1>>; max=<<3>>\
     |user-agent:<<Boto3>>|x-amz-decoded-content-length:<<4>>|text",
    "PUT /masters/new|x-amz-object-lock-mode:<<COMPLIANCE>>\
     |x-amz-object-lock-retain-until-date:<<2999-01-01T00:00:00Z>>|text",
    "GET /masters/new|",
    "PUT /masters/new|x-amz-content-sha256:STREAMING-UNSIGNED-PAYLOAD-TRAILER\
     |x-amz-decoded-content-length:<<3>>|x-amz-trailer:<<x-amz-checksum-crc32>>\
     |<<3>>\r\nabc\r\n<<0>>\r\nx-amz-checksum-crc32:<<NSRBwg==>>\r\n\r\n",
    "PUT /masters/copy|x-amz-copy-source:<<masters>>/<<object>>?versionId=<<VERSION>>\
     |x-amz-copy-source-if-modified-since:<<2020-01-01T00:00:00Z>>|",
    "PUT /masters/open?uploadId=UPLOAD&partNumber=<<2>>|x-amz-copy-source:masters/object\
     |x-amz-copy-source-range:bytes=<<0>>-<<1>>|",
    "PUT /masters/open?uploadId=<<UPLOAD>>&partNumber=<<2>>|content-md5:<<>>|text",
    "POST /masters/open?uploadId=UPLOAD|x-amz-mp-object-size:<<4>>|<CompleteMultipartUpload><Part>\
     <PartNumber><<1>></PartNumber><ETag><<other>></ETag></Part></CompleteMultipartUpload>",
    "POST /masters/<<new>>?uploads|x-amz-checksum-algorithm:<<CRC32>>|x-amz-checksum-type:<<>>|",
    "DELETE /masters/<<new>>?versionId=<<null>>|if-match:<<*>>|",
    "POST /masters?delete|<Delete><Object><Key><<new>></Key><VersionId><<null>></VersionId>\
     <Size><<4>></Size><LastModifiedTime><<2020-01-01T00:00:00Z>></LastModifiedTime></Object></Delete>",
    "PUT /masters/object?retention|<Retention><Mode><<GOVERNANCE>></Mode>\
     <RetainUntilDate><<2999-01-01T00:00:00Z>></RetainUntilDate></Retention>",
    "GET /masters/object?retention|",
    "PUT /masters/object?tagging|<Tagging><TagSet><Tag><Key><<a>></Key><Value><<b>></Value></Tag>\
     </TagSet></Tagging>",
    "PUT /masters?object-lock|<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>\
     <Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days><<1>></Days></DefaultRetention></Rule>\
     </ObjectLockConfiguration>",
    "PUT /masters?lifecycle|<LifecycleConfiguration><Rule><ID><<a>></ID><Status>Enabled</Status>\
     <Prefix><<x>></Prefix><Expiration><Days><<1>></Days></Expiration><NoncurrentVersionExpiration>\
     <NoncurrentDays><<1>></NoncurrentDays></NoncurrentVersionExpiration></Rule>\
     </LifecycleConfiguration>",
    "PUT /masters?lifecycle|<LifecycleConfiguration><Rule><Status>Enabled</Status><Prefix>x</Prefix>\
     <Expiration><Date><<2999-01-01T00:00:00Z>></Date></Expiration></Rule></LifecycleConfiguration>",
    "GET /masters?lifecycle|",
    "PUT /masters?cors|<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod>\
     <AllowedOrigin><<*>></AllowedOrigin><AllowedHeader><<*>></AllowedHeader>\
     <ExposeHeader><<etag>></ExposeHeader><MaxAgeSeconds><<1>></MaxAgeSeconds></CORSRule>\
     </CORSConfiguration>",
    "OPTIONS /<<masters>>/object|origin:<<a>>|access-control-request-method:<<GET>>\
     |access-control-request-headers:<<range>>|",
    "GET /_barrow/admin/uploads|{\"limit\": <<1>>}",
    "GET /_barrow/admin/at-risk|{\"set\": <<0>>, \"start\": <<null>>}",
    "GET /_barrow/admin/list|{\"bucket\": \"<<masters>>\", \"prefix\": \"<<>>\", \
     \"start_after\": \"<<>>\", \"skipped_sets\": [<<1>>]}",
    "POST /_barrow/admin/inspect|{\"key\": {\"bucket\": \"<<masters>>\", \"key\": \"<<open>>\"}, \
     \"upload_id\": \"<<UPLOAD>>\"}",
];

/// These are sent without a signature of the test.
const UNSIGNED_TEMPLATES: &[&str] = &[
    "GET /|host:<<localhost>>|authorization:AWS4-HMAC-SHA256 <<x>>|date:<<x>>|",
    "GET /|host:localhost|x-amz-date:<<x>>|x-amz-content-sha256:<<UNSIGNED-PAYLOAD>>\
     |authorization:AWS4-HMAC-SHA256 Credential=KEY/<<x>>, SignedHeaders=<<host>>, Signature=<<0>>|",
    "GET /masters/object?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Date=<<x>>&X-Amz-Expires=<<60>>\
     &X-Amz-Credential=KEY%2F<<x>>&X-Amz-SignedHeaders=<<host>>&X-Amz-Signature=<<0>>|host:localhost|",
    "GET /masters/<<object>>?AWSAccessKeyId=KEY&Expires=<<0>>&Signature=<<0>>|host:localhost|",
    "PUT /<<masters>>/<<object>>|host:<<localhost>>|expect:<<>>|origin:<<a>>|user-agent:<<a>>|text",
];

#[rustfmt::skip]
const EXTREME_VALUES: &[&str] = &[
    "", "0", "-1", "1", "255", "256", "10000", "10001", "65535", "65536", "2147483647", "2147483648",
    "-2147483648", "4294967295", "4294967296", "5368709120", "9223372036854775807",
    "-9223372036854775808", "18446744073709551615", "18446744073709551616", "ffffffffffffffff",
    "ffffffffffffffffffffffffffffffff", "1e400", "NaN",
    "Fri, 31 Dec 9999 23:59:59 GMT", "Fri Dec 31 23:59:59 9999", "Thu, 01 Jan 1970 00:00:00 GMT",
    "Mon, 01 Jan 1900 00:00:00 +2359", "9999-12-31T23:59:59.999999999Z", "9999-12-31T23:59:59-23:59",
    "9999-12-31T00:00:00Z", "9999-12-30T22:00:00Z", "99991231T235959Z", "99991230T220000Z",
    "-009999-01-02T01:59:59Z", "0000-01-01T00:00:00Z", "00000101T000000Z", "1969-12-31T23:59:59Z",
    "2016-12-31T23:59:60Z",
    "\u{10ffff}", "é", "\u{7f}", "\0", "\r\n", "\t", "%", "%ff", "\"", "*", "/", "?", "&#0;", "<", ",",
];

/// Replaces about two values of `template`. A value in a URL is percent-encoded, and one in a header
/// has no control character, so that the request passes the HTTP parser.
fn fill_template(template: &str, generator: &mut Rng) -> Vec<String> {
    let value_count = template.matches("<<").count().max(3);
    let section_count = template.split('|').count();
    let fill_section = |(index, section): (usize, &str)| {
        let mut pieces = section.split(">>").peekable();
        let mut text = String::new();
        while let Some(piece) = pieces.next() {
            let Some((prefix, valid)) = piece.rsplit_once("<<").filter(|_| pieces.peek().is_some())
            else {
                return text + piece;
            };
            let extreme = *generator.choice(EXTREME_VALUES).unwrap();
            let value = match generator.usize(..value_count * 8) {
                0 => extreme.repeat(1024 / extreme.len().max(1)),
                1..16 => extreme.to_owned(),
                _ => valid.to_owned(),
            };
            text += prefix;
            text += &match index {
                0 => encode_component(&value),
                _ if index + 1 < section_count => value.replace(char::is_control, ""),
                _ => value,
            };
        }
        text
    };
    template.split('|').enumerate().map(fill_section).collect()
}

#[tokio::test]
async fn no_request_with_extreme_values_stops_a_node() -> Result<()> {
    let (cluster, client) = start_small_cluster(&[]).await?;
    enable_locks(&client).await?;
    let version = client.put_version(BUCKET, "object", "text").await?;
    let upload = client.create_upload(BUCKET, "open").await?;
    client.upload_part(&upload, 1, "text").await?;

    let mut generator = Rng::with_seed(1);
    for _ in 0..REQUEST_COUNT {
        let is_signed = generator.u8(..4) > 0;
        let template = generator.choice(if is_signed { TEMPLATES } else { UNSIGNED_TEMPLATES });
        let template = template.unwrap().replace("UPLOAD", &upload.id).replace("VERSION", &version);
        let template = template.replace("KEY", &cluster.credentials.access_key);
        let sections = fill_template(&template, &mut generator);
        let [line, headers @ .., body] = &sections[..] else { unreachable!() };
        let length = body.len().to_string();
        let mut headers = Vec::from_iter(headers.iter().filter_map(|it| it.split_once(':')));
        headers.extend([("content-length", &*length), ("connection", "close")]);
        let head = if is_signed {
            sign_head(&cluster, line, &headers)?
        } else {
            let lines = headers.iter().map(|(name, value)| format!("{name}: {value}\r\n"));
            format!("{line} HTTP/1.1\r\n{}\r\n", String::from_iter(lines))
        };
        let mut connection = RawConnection::open(&cluster, &(head + body)).await?;
        connection.expect_response("HTTP/1.1 ").await.with_context(|| format!("{sections:?}"))?;
    }
    let request = build_request(Method::GET, "object").with_query("versionId", version);
    assert_eq!(get_code(client.send(&request).await), "OK");
    Ok(())
}

#[tokio::test]
async fn last_date_of_year_9999_is_refused_in_a_signature_and_kept_in_a_retention() -> Result<()> {
    const HTTP_DATE: &str = "Fri, 31 Dec 9999 23:59:59 GMT";
    const ISO_DATE: &str = "9999-12-31T23:59:59.000Z";
    const DATE_HEADER: &str = "x-amz-object-lock-retain-until-date";
    let (cluster, client) = start_small_cluster(&[]).await?;
    let head =
        format!("GET / HTTP/1.1\r\nauthorization: AWS4-HMAC-SHA256 x\r\ndate: {HTTP_DATE}\r\n\r\n");
    RawConnection::open(&cluster, &head).await?.expect_response("RequestTimeTooSkewed").await?;

    enable_locks(&client).await?;
    for date in [HTTP_DATE, ISO_DATE] {
        let put = build_request(Method::PUT, "object").with_header(DATE_HEADER, date);
        client.send(&put.with_header("x-amz-object-lock-mode", "COMPLIANCE")).await?;
        let response = client.send(&build_request(Method::HEAD, "object")).await?;
        assert_eq!(response.get_header(DATE_HEADER), Some(ISO_DATE));
    }
    Ok(())
}

async fn enable_locks(client: &Client) -> Result<()> {
    client.set_versioning(BUCKET, "Enabled").await?;
    Ok(client.enable_object_lock(BUCKET).await?)
}
