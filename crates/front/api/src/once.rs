//! Gives a change the key by which the controllers make it only once, however often it is sent.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use floodwall_controller::Actor;
use xxhash_rust::xxh3::Xxh3;

/// A client puts a new random text in this header for each change, and the same one in each try at it.
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";

/// A request that differs in anything else, or is another caller's, is another change.
pub(crate) async fn identify(request: Request, next: Next) -> Response {
    let (mut head, body) = request.into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await.expect("an earlier layer has put it in memory");
    if let Some((key, actor)) = head.headers.get(IDEMPOTENCY_KEY).zip(head.extensions.get_mut::<Actor>()) {
        let mut hash = Xxh3::new();
        hash.update(format!("{:?}", (key, &actor, &head.method, &head.uri)).as_bytes());
        hash.update(&body);
        actor.key = Some(hash.digest());
    }
    next.run(Request::from_parts(head, body.into())).await
}
