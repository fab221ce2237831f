//! The access control list of a bucket or an object, which is always `private`.

use crate::error::{ErrorCode, Result};
use crate::payload::Payload;
use crate::protocol::document::{Element, parse_document};
use crate::protocol::xml::{ACCOUNT_NAME, XmlWriter};
use crate::request::Request;
use crate::response::{Response, respond_with_xml};

pub async fn get_acl(request: &Request) -> Result<Response> {
    const GRANTEE_TAG: &str =
        r#"Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser""#;
    require_target(request).await?;
    let mut xml = XmlWriter::new("AccessControlPolicy");
    xml.add_account("Owner");
    xml.add_parent("AccessControlList", |xml| {
        xml.add_parent("Grant", |xml| {
            xml.add_account(GRANTEE_TAG);
            xml.add_element("Permission", "FULL_CONTROL");
        });
    });
    Ok(respond_with_xml(xml))
}

/// Succeeds for a list that equals `private`. `routing` has refused any other in the headers.
pub async fn put_acl(request: &Request, payload: Payload) -> Result<Response> {
    let document = payload.read_document(request).await?;
    let has_header = |name| request.head.headers.contains_key(name);
    if !document.trim_ascii().is_empty() {
        check_policy(&parse_document(&document)?)?;
    } else if !has_header("x-amz-acl") && !has_header("x-amz-grant-full-control") {
        let message = "The request has neither x-amz-acl nor an AccessControlPolicy.";
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    require_target(request).await?;
    Ok(Response::default())
}

fn check_policy(policy: &Element) -> Result<()> {
    let is_account = |element: &Element| -> Result<bool> {
        let [id, _, email, group] =
            element.split_fields(["ID", "DisplayName", "EmailAddress", "URI"])?;
        let other_grantee = email.find_token()?.or(group.find_token()?);
        Ok(id.find_token()? == Some(ACCOUNT_NAME) && other_grantee.is_none())
    };
    let [owner, list] = policy.split_fields(["Owner", "AccessControlList"])?;
    let [grants] = list.get_element()?.split_fields(["Grant"])?;
    let mut is_private = owner.find_element()?.map_or(Ok(true), is_account)?;
    for grant in grants.iter() {
        let [grantee, permission] = grant.split_fields(["Grantee", "Permission"])?;
        is_private &= is_account(grantee.get_element()?)?;
        is_private &= permission.find_token()? == Some("FULL_CONTROL");
    }
    if is_private && grants.iter().next().is_some() {
        return Ok(());
    }
    Err(ErrorCode::AccessControlListNotSupported.with_message(format!(
        "An ACL must grant FULL_CONTROL to the owner, whose ID is {ACCOUNT_NAME}, and nothing else."
    )))
}

async fn require_target(request: &Request) -> Result<()> {
    if request.target.key.is_empty() {
        request.get_bucket().await.map(drop)
    } else {
        request.open_target().await.map(drop)
    }
}
