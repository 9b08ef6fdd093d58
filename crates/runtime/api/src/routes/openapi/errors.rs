//! The error codes that each kind of route can return.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use dervanta_types::api::ApiError;
use dervanta_types::api::ErrorCode::{self, *};
use serde_json::json;
use utoipa::openapi::header::HeaderBuilder;
use utoipa::openapi::{
    AllOfBuilder, Content, ObjectBuilder, Ref, RefOr, Response, ResponseBuilder, Type,
};
use utoipa::{IntoResponses, ToSchema};

use crate::error::{get_http_status, has_retry_after};

/// Defines each `$name` as the codes of `$base` and its own, for use in `responses(...)`.
macro_rules! define_errors {
    ($($name:ident $(: $base:ident)? = $codes:expr;)*) => {$(
        pub(crate) struct $name;

        impl $name {
            fn list_codes() -> Vec<ErrorCode> {
                [$($base::list_codes(),)? $codes.to_vec()].concat()
            }
        }

        impl IntoResponses for $name {
            fn responses() -> BTreeMap<String, RefOr<Response>> {
                describe_errors(Self::list_codes())
            }
        }
    )*};
}

define_errors! {
    ReadinessErrors = [NotSynced];
    CapacityErrors = [Overloaded];
    GenesisErrors: CapacityErrors = [InvalidRequest];
    QueryErrors: CapacityErrors = [InvalidRequest, Unavailable, NotSynced];
    EventErrors: QueryErrors = [Pruned, NotIndexed];
    ReceiptErrors: QueryErrors = [NotFinal];
    HeightErrors: QueryErrors = [NotFound, NotFinal, Pruned];
    KeyPathErrors: HeightErrors = [HeightNotReached];
    StateErrors: QueryErrors = [HeightNotReached];
    RecordErrors: StateErrors = [NotFound];
    DrawErrors: RecordErrors = [Pruned];
    WinnerErrors: DrawErrors = [NotFinal];
    ListErrors: StateErrors = [NotIndexed];
    RecordListErrors: ListErrors = [NotFound];
    HistoryErrors: RecordListErrors = [Pruned];
    TransactionErrors: ListErrors = [NotFound, NotFinal, Pruned];
    BalanceErrors: TransactionErrors = [BodyTooLarge];
    BodyErrors: QueryErrors = [BodyTooLarge];
    SubmitErrors: BodyErrors = [
        MalformedTransaction,
        InvalidSignature,
        UnknownSender,
        ExpiryTooFar,
        InsufficientFee,
        FeeTooLow,
        DrawClosed,
    ];
}

fn describe_errors(codes: Vec<ErrorCode>) -> BTreeMap<String, RefOr<Response>> {
    let mut codes_by_status = BTreeMap::<_, Vec<_>>::new();
    for code in codes {
        codes_by_status.entry(get_http_status(code)).or_default().push(code);
    }
    (codes_by_status.into_iter())
        .map(|(status, codes)| (status.as_str().into(), describe_status(status, &codes).into()))
        .collect()
}

fn describe_status(status: StatusCode, codes: &[ErrorCode]) -> Response {
    let code_schema = ObjectBuilder::new().schema_type(Type::String);
    let code_schema = code_schema.enum_values(Some(codes.iter().map(|code| json!(code))));
    let schema = AllOfBuilder::new()
        .item(Ref::from_schema_name(ApiError::name()))
        .item(ObjectBuilder::new().property("code", code_schema));
    let response = ResponseBuilder::new().content("application/json", Content::new(Some(schema)));
    if !has_retry_after(status) {
        return response.build();
    }
    let header = HeaderBuilder::new()
        .schema(Some(ObjectBuilder::new().schema_type(Type::Integer)))
        .description(Some("Seconds until the next attempt."));
    response.header("Retry-After", header.build()).build()
}
