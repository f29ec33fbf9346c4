//! Every failure is a status code and `{"error": "..."}`.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use floodwall_rules::Refusal;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The longest of axum's own rejections that is passed on.
const LONGEST_REJECTION: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request is malformed.
    #[error("{0}")]
    Invalid(String),
    #[error("{}", floodwall_node::http::NO_TOKEN)]
    Unauthorized,
    /// The token's role does not allow it.
    #[error("{0}")]
    Forbidden(String),
    /// It is based on something that has changed since.
    #[error("{0}")]
    Conflict(String),
    #[error("{0}")]
    TooLarge(String),
    /// It no longer exists, or never did.
    #[error("{0}")]
    NotFound(String),
    /// The request is understood, and will not be done.
    #[error("{0}")]
    Refused(String),
    /// It cannot be answered rightly just now. Another controller, or a later try, may do better.
    #[error("{0}")]
    Unavailable(String),
}

impl Error {
    pub(crate) fn catching_up() -> Self {
        Self::Unavailable("this controller is catching up".into())
    }
}

impl From<floodwall_controller::Error> for Error {
    fn from(error: floodwall_controller::Error) -> Self {
        use floodwall_controller::Error::{Denied, Refused, Rejected, Unavailable};
        use floodwall_controller::{Denial, Rejection};
        match error {
            Unavailable(_) | Rejected(Rejection::Overtaken) => Self::Unavailable(error.to_string()),
            Refused(Refusal::NoSuchRule(_) | Refusal::NotSuppressed(_)) => Self::NotFound(error.to_string()),
            Rejected(Rejection::Stale(_))
            | Denied(Denial::NameTaken(_) | Denial::OtherDrain | Denial::TokenMade) => {
                Self::Conflict(error.to_string())
            }
            Denied(Denial::NoSuchToken(_)) => Self::NotFound(error.to_string()),
            Denied(Denial::Revoked) => Self::Unauthorized,
            _ => Self::Refused(error.to_string()),
        }
    }
}

impl From<floodwall_query::Error> for Error {
    fn from(error: floodwall_query::Error) -> Self {
        match error {
            floodwall_query::Error::NotFound(why) => Self::NotFound(why),
            floodwall_query::Error::Unavailable(why) => Self::Unavailable(why),
        }
    }
}

impl From<floodwall_config::Error> for Error {
    fn from(error: floodwall_config::Error) -> Self {
        Self::Refused(error.to_string())
    }
}

/// The body of every answer whose status is 400 or above.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    pub error: String,
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self {
            Self::Invalid(_) => StatusCode::BAD_REQUEST,
            Self::Unauthorized => return floodwall_node::http::unauthorized(),
            Self::Forbidden(_) => StatusCode::FORBIDDEN,
            Self::Conflict(_) => StatusCode::CONFLICT,
            Self::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::Refused(_) => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(Failure { error: self.to_string() })).into_response()
    }
}

/// Gives axum's plain-text rejections (a bad query, a body too large, an unknown path) the same form.
pub(crate) async fn as_json(response: Response) -> Response {
    let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
    if is_json || !response.status().is_client_error() {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let error = match axum::body::to_bytes(body, LONGEST_REJECTION).await {
        Ok(text) if !text.is_empty() => String::from_utf8_lossy(&text).into(),
        _ => head.status.to_string(),
    };
    head.headers.remove(header::CONTENT_TYPE);
    head.headers.remove(header::CONTENT_LENGTH);
    (head, Json(Failure { error })).into_response()
}
