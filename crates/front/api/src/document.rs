//! What all operations in the OpenAPI document have in common.

use utoipa::openapi::path::{Operation, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, RefOr, ResponseBuilder};
use utoipa::{PartialSchema, ToSchema};

use crate::Failure;

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "floodwall", description = "Times are Unix milliseconds, and epochs are Unix seconds."),
    components(schemas(Failure)),
    security(("token" = []))
)]
pub(crate) struct Head;

/// Adds what the layers around the handlers take and give.
pub(crate) fn complete(mut document: OpenApi) -> OpenApi {
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    for path in document.paths.paths.values_mut() {
        path.get.iter_mut().for_each(describe_answers);
        for change in [&mut path.post, &mut path.put, &mut path.delete].into_iter().flatten() {
            describe_answers(change);
            take_a_key(change);
        }
    }
    document
}

/// OpenAPI 3.1 requires a description of each answer. Every operation fails in the same form.
fn describe_answers(operation: &mut Operation) {
    let answers = &mut operation.responses.responses;
    for answer in answers.values_mut() {
        if let RefOr::T(answer) = answer {
            answer.description = "The request succeeded.".into();
        }
    }
    let failure = ResponseBuilder::new()
        .description(
            "400 malformed, 401 or 403 wrong token, 404 no such thing, 409 out of date, 422 refused, 503 no right answer now",
        )
        .content("application/json", Content::new(Some(Ref::from_schema_name(Failure::name()))));
    answers.insert("default".into(), failure.build().into());
}

fn take_a_key(operation: &mut Operation) {
    let key = ParameterBuilder::new()
        .name("Idempotency-Key")
        .parameter_in(ParameterIn::Header)
        .description(Some("A new random text for each change, and the same one in each try at it."))
        .schema(Some(String::schema()));
    operation.parameters.get_or_insert_default().push(key.build().into());
}
