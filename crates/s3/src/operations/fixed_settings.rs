//! The settings of features that do not exist here. Provisioning tools read and reset them.

use http::StatusCode;

use super::settings::create_absence_error;
use crate::error::{Result, S3Error};
use crate::operation::FixedSetting;
use crate::payload::Payload;
use crate::protocol::document::parse_document;
use crate::protocol::xml::XmlWriter;
use crate::request::Request;
use crate::response::{Response, respond_with_status, respond_with_xml};

pub async fn get_setting(request: &Request, setting: &FixedSetting) -> Result<Response> {
    request.get_bucket().await?;
    match *setting {
        FixedSetting::Absent(code) => Err(create_absence_error(code)),
        FixedSetting::Default { root, element } => {
            let mut xml = XmlWriter::new(root);
            element.into_iter().for_each(|(name, text)| xml.add_element(name, text));
            Ok(respond_with_xml(xml))
        }
    }
}

/// Succeeds for a document that states the value which the setting has anyway.
pub async fn put_setting(
    request: &Request,
    setting: &FixedSetting,
    payload: Payload,
) -> Result<Response> {
    let root = parse_document(&payload.read_document(request).await?)?;
    if let FixedSetting::Default { element: Some((name, expected)), .. } = *setting {
        let [field] = root.split_fields([name])?;
        if let Some(text) = field.find_token()?.filter(|&text| text != expected) {
            return Err(S3Error::from_unsupported(format!("The {name} {text:?}")));
        }
    } else {
        root.split_fields([])?;
    }
    request.get_bucket().await?;
    Ok(Response::default())
}

pub async fn delete_setting(request: &Request) -> Result<Response> {
    request.get_bucket().await?;
    Ok(respond_with_status(StatusCode::NO_CONTENT))
}
