//! The state that handlers share, and the execution of backend calls within the limits.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use axum::body::Bytes;
use axum::extract::State;
use dervanta_types::api::{ApiError, EncodedTransaction, ErrorCode, SubmitResponse};
use parking_lot::Mutex;
use utoipa_axum::router::OpenApiRouter;

use crate::blocking_pools::BlockingPools;
use crate::error::{HttpError, HttpResult};
use crate::event_source::EventSource;
use crate::quota::{Connection, Permit, Pool, QuotaError, Resource};
use crate::response_pacer::ResponsePacer;
use crate::submission_filter::SubmissionFilter;
use crate::{Access, ApiLimits, Backend, IndexBackend, ReadError, ReadResult};

/// A message can quote the request, with escapes that multiply its size.
const MAX_ERROR_MESSAGE_BYTES: usize = 512;

/// The queue in which a read waits for the disk.
enum DiskQueue {
    /// A read beyond its limit is refused.
    Requests,
    /// It has no limit besides the number of event streams. They read no history store, whose
    /// draw events no hash covers.
    Streams,
}

pub(crate) struct Context {
    pub backend: Arc<Backend>,
    pub index: Option<Arc<dyn IndexBackend>>,
    pub limits: ApiLimits,
    pub events: EventSource,
    /// The OpenAPI document, from its first request.
    pub document: OnceLock<Bytes>,
    pub pacer: Option<Arc<ResponsePacer>>,
    pub pools: BlockingPools,
    pub submission_filter: Mutex<SubmissionFilter>,
}

impl Context {
    pub fn new(
        backend: Backend,
        index: Option<Arc<dyn IndexBackend>>,
        limits: ApiLimits,
    ) -> std::io::Result<Self> {
        Ok(Self {
            events: EventSource::default(),
            document: OnceLock::new(),
            pacer: limits.uplink.clone().map(ResponsePacer::new),
            pools: BlockingPools::new(limits.max_replay_read_count)?,
            submission_filter: SubmissionFilter::new(Instant::now()).into(),
            backend: Arc::new(backend),
            index,
            limits,
        })
    }

    pub fn create_error(&self, code: ErrorCode, message: impl Into<String>) -> HttpError {
        let (height, mut message) = (self.get_progress().height, message.into());
        if message.len() > MAX_ERROR_MESSAGE_BYTES {
            // A parser states what it expected, and where, after the quotation.
            let head_end = message.floor_char_boundary(MAX_ERROR_MESSAGE_BYTES / 2);
            let tail_start = message.ceil_char_boundary(message.len() - head_end);
            message = format!("{}...{}", &message[..head_end], &message[tail_start..]);
        }
        HttpError(ApiError::new(code, message, height))
    }

    pub fn get_index(&self) -> HttpResult<Arc<dyn IndexBackend>> {
        self.index.clone().ok_or_else(|| {
            let message = "this node has no marketplace index; use one that runs with --index";
            self.create_error(ErrorCode::NotIndexed, message)
        })
    }

    pub fn report_overload(&self, error: &QuotaError) -> HttpError {
        self.create_error(ErrorCode::Overloaded, error.to_string())
    }

    /// Charges `unit_count` units of `resource` to the calling client until the permit is dropped.
    pub fn reserve_quota(&self, resource: Resource, unit_count: usize) -> HttpResult<Permit> {
        let permit = Connection::get_current().reserve_units(resource, unit_count);
        permit.map_err(|error| self.report_overload(&error))
    }

    /// Runs `read` against memory, and again with the disk and the history stores if it requires them.
    pub async fn run_read<T: Send + 'static>(
        &self,
        read: impl Fn(&Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        self.run_read_on(Pool::MemoryRead, DiskQueue::Requests, read).await
    }

    /// Like [`Self::run_read`], but waits for its turn at the disk instead of failing, and leaves
    /// the disk queue to other requests.
    pub async fn run_event_read<T: Send + 'static>(
        &self,
        read: impl Fn(&Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        self.run_read_on(Pool::MemoryRead, DiskQueue::Streams, read).await
    }

    /// Runs `read` on the current thread, and like [`Self::run_read`] if it would block. The client's
    /// turn also covers the serialization that follows.
    pub async fn run_short_read<T: Send + 'static>(
        &self,
        read: impl Fn(&Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        Connection::get_current().yield_to_other_clients().await;
        match read(&self.backend, Access::NonBlocking) {
            Ok(value) => Ok(value),
            Err(ReadError::Api(error)) => Err(HttpError(error)),
            Err(_) => self.run_read(read).await,
        }
    }

    /// Runs `read`, which rebuilds a Merkle tree, in a `pool` that no other kind of read waits for.
    pub async fn run_long_proof<T: Send + 'static>(
        &self,
        pool: Pool,
        read: impl FnOnce(&Backend) -> ReadResult<T> + Send + 'static,
    ) -> HttpResult<T> {
        let _permit = self.enter_disk_queue()?;
        self.run_blocking(&[pool], read).await?.map_err(|error| self.convert_error(error))
    }

    fn convert_error(&self, error: ReadError) -> HttpError {
        match error {
            // Some reads use the executed tip, whose height may never get a proof.
            ReadError::Api(error) | ReadError::RequiresRemote(error) => HttpError(ApiError {
                height: error.height.min(self.get_progress().height),
                ..error
            }),
            ReadError::WouldBlock | ReadError::RequiresDisk | ReadError::RequiresLargeRecords => {
                self.create_error(ErrorCode::Unavailable, "the data cannot be read from the disk")
            }
        }
    }

    fn enter_disk_queue(&self) -> HttpResult<Permit> {
        self.reserve_quota(Resource::QueuedDiskReads, 1)
    }

    /// Enters `disk_queue` only if `read` requires the disk.
    async fn run_read_on<T: Send + 'static>(
        &self,
        memory_pool: Pool,
        disk_queue: DiskQueue,
        read: impl Fn(&Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        let memory_read = read.clone();
        let memory_read = move |backend: &Backend| memory_read(backend, Access::MemoryOnly);
        let mut result = self.run_blocking(&[memory_pool], memory_read).await?;
        if matches!(result, Err(ReadError::RequiresDisk)) {
            let (_permit, pools) = match disk_queue {
                DiskQueue::Requests => (Some(self.enter_disk_queue()?), &[Pool::DiskRead][..]),
                DiskQueue::Streams => (None, &[Pool::Replay, Pool::DiskRead][..]),
            };
            let bind_access = |access| {
                let read = read.clone();
                move |backend: &Backend| read(backend, access)
            };
            result = self.run_blocking(pools, bind_access(Access::Disk)).await?;
            // The first read in this queue loads the record, and the others find it in the cache.
            if matches!(result, Err(ReadError::RequiresLargeRecords)) {
                let large_read = bind_access(Access::LargeRecords);
                result = self.run_blocking(&[Pool::LargeRead], large_read).await?;
            }
        }
        if let (Err(ReadError::RequiresRemote(_)), DiskQueue::Requests) = (&result, disk_queue) {
            let _permit = self.reserve_quota(Resource::QueuedRemoteReads, 1)?;
            let remote_read = move |backend: &Backend| read(backend, Access::Remote);
            result = self.run_blocking(&[Pool::RemoteRead], remote_read).await?;
        }
        result.map_err(|error| self.convert_error(error))
    }

    pub async fn submit_transactions(
        &self,
        transactions: Arc<[EncodedTransaction]>,
        is_retry: bool,
    ) -> HttpResult<SubmitResponse> {
        let _permit = self.reserve_quota(Resource::QueuedTransactions, transactions.len())?;
        let submit = move |backend: &Backend, access| {
            backend.transactions.submit_transactions(&transactions, is_retry, access)
        };
        self.run_read_on(Pool::Admission, DiskQueue::Requests, submit).await
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        pools: &[Pool],
        call: impl FnOnce(&Backend) -> T + Send + 'static,
    ) -> HttpResult<T> {
        let backend = self.backend.clone();
        let task = self.pools.run_call(pools, move || call(&backend));
        task.await.map_err(|error| {
            self.create_error(ErrorCode::Unavailable, format!("the request was aborted: {error}"))
        })
    }
}

pub(crate) type ApiRouter = OpenApiRouter<Arc<Context>>;

pub(crate) type ContextState = State<Arc<Context>>;
