//! The state that handlers share, and the execution of backend calls within the limits.

use std::sync::{Arc, OnceLock};

use axum::body::Bytes;
use dervanta_types::api::{ApiError, EncodedTransaction, ErrorCode, SubmitResponse};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{HttpError, HttpResult};
use crate::events::EventSource;
use crate::{Access, ApiLimits, Backend, IndexBackend, ReadError, ReadResult};

const MEMORY_READ_THREAD_COUNT: usize = 2;
const DISK_READ_THREAD_COUNT: usize = 2;
const ADMISSION_THREAD_COUNT: usize = 2;

/// A counted resource whose exhaustion is reported as `overloaded`.
pub(crate) struct Quota {
    description: &'static str,
    capacity: usize,
    semaphore: Arc<Semaphore>,
}

impl Quota {
    fn new(description: &'static str, capacity: usize) -> Self {
        Self { description, capacity, semaphore: Arc::new(Semaphore::new(capacity)) }
    }
}

pub(crate) struct Context {
    pub backend: Arc<dyn Backend>,
    pub index: Option<Arc<dyn IndexBackend>>,
    pub limits: ApiLimits,
    pub requests: Quota,
    pub long_polls: Quota,
    pub body_bytes: Quota,
    pub event_streams: Quota,
    pub events: EventSource,
    /// The OpenAPI document, from its first request.
    pub document: OnceLock<Bytes>,
    queued_transactions: Quota,
    queued_disk_reads: Quota,
    memory_read_threads: Arc<Semaphore>,
    disk_read_threads: Arc<Semaphore>,
    admission_threads: Arc<Semaphore>,
    replay_reads: Arc<Semaphore>,
}

impl Context {
    pub fn new(
        backend: Arc<dyn Backend>,
        index: Option<Arc<dyn IndexBackend>>,
        limits: ApiLimits,
    ) -> Self {
        Self {
            requests: Quota::new("concurrent requests", limits.max_request_count),
            long_polls: Quota::new("waiting requests", limits.max_long_poll_count),
            body_bytes: Quota::new("buffered request bytes", limits.max_buffered_body_bytes),
            event_streams: Quota::new("event streams", limits.max_event_stream_count),
            events: EventSource::default(),
            document: OnceLock::new(),
            queued_transactions: Quota::new(
                "transactions awaiting verification",
                limits.max_queued_transaction_count,
            ),
            queued_disk_reads: Quota::new("queued disk reads", limits.max_queued_disk_read_count),
            memory_read_threads: Arc::new(Semaphore::new(MEMORY_READ_THREAD_COUNT)),
            disk_read_threads: Arc::new(Semaphore::new(DISK_READ_THREAD_COUNT)),
            admission_threads: Arc::new(Semaphore::new(ADMISSION_THREAD_COUNT)),
            replay_reads: Arc::new(Semaphore::new(limits.max_replay_read_count)),
            backend,
            index,
            limits,
        }
    }

    pub fn create_error(&self, code: ErrorCode, message: impl Into<String>) -> HttpError {
        let height = self.backend.get_status().height;
        HttpError(ApiError { code, message: message.into(), height })
    }

    /// Takes `unit_count` units of `quota` until the permit is dropped.
    pub fn reserve_quota(
        &self,
        quota: &Quota,
        unit_count: usize,
    ) -> HttpResult<OwnedSemaphorePermit> {
        let unit_count = u32::try_from(unit_count).unwrap_or(u32::MAX);
        quota.semaphore.clone().try_acquire_many_owned(unit_count).map_err(|_| {
            let Quota { capacity, description, .. } = quota;
            let message = format!("the node is at its limit of {capacity} {description}");
            self.create_error(ErrorCode::Overloaded, message)
        })
    }

    /// Runs `read` against memory, and again with the disk if it requires that.
    pub async fn run_read<T: Send + 'static>(
        &self,
        read: impl Fn(&dyn Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        self.run_read_on(&self.memory_read_threads, self.enter_disk_queue(), read).await
    }

    /// Like [`Self::run_read`], but waits for its turn at the disk instead of failing, and leaves
    /// the disk queue to other requests.
    pub async fn run_event_read<T: Send + 'static>(
        &self,
        read: impl Fn(&dyn Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        let disk_permit = async { Ok(acquire_permit(&self.replay_reads).await) };
        self.run_read_on(&self.memory_read_threads, disk_permit, read).await
    }

    /// Runs `read` on the current thread, and like [`Self::run_read`] if it would block.
    pub async fn run_short_read<T: Send + 'static>(
        &self,
        read: impl Fn(&dyn Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        match read(&*self.backend, Access::NonBlocking) {
            Ok(value) => Ok(value),
            Err(ReadError::Api(error)) => Err(HttpError(error)),
            Err(ReadError::WouldBlock | ReadError::RequiresDisk) => self.run_read(read).await,
        }
    }

    async fn enter_disk_queue(&self) -> HttpResult<OwnedSemaphorePermit> {
        self.reserve_quota(&self.queued_disk_reads, 1)
    }

    /// Awaits `disk_permit` only if `read` requires the disk.
    async fn run_read_on<T: Send + 'static>(
        &self,
        memory_threads: &Arc<Semaphore>,
        disk_permit: impl Future<Output = HttpResult<OwnedSemaphorePermit>>,
        read: impl Fn(&dyn Backend, Access) -> ReadResult<T> + Clone + Send + 'static,
    ) -> HttpResult<T> {
        let memory_read = read.clone();
        let memory_read = move |backend: &dyn Backend| memory_read(backend, Access::MemoryOnly);
        let mut result = self.run_blocking(memory_threads, memory_read).await?;
        if matches!(result, Err(ReadError::RequiresDisk)) {
            let _permit = disk_permit.await?;
            let disk_read = move |backend: &dyn Backend| read(backend, Access::Disk);
            result = self.run_blocking(&self.disk_read_threads, disk_read).await?;
        }
        result.map_err(|error| match error {
            ReadError::Api(error) => HttpError(error),
            ReadError::WouldBlock | ReadError::RequiresDisk => {
                self.create_error(ErrorCode::Unavailable, "the data cannot be read from the disk")
            }
        })
    }

    pub async fn submit_transactions(
        &self,
        transactions: Arc<[EncodedTransaction]>,
    ) -> HttpResult<SubmitResponse> {
        let _permit = self.reserve_quota(&self.queued_transactions, transactions.len())?;
        let submit =
            move |backend: &dyn Backend, access| backend.submit_transactions(&transactions, access);
        self.run_read_on(&self.admission_threads, self.enter_disk_queue(), submit).await
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        threads: &Arc<Semaphore>,
        call: impl FnOnce(&dyn Backend) -> T + Send + 'static,
    ) -> HttpResult<T> {
        let permit = acquire_permit(threads).await;
        let backend = self.backend.clone();
        // The task owns the permit, because it keeps running if the client disconnects.
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            call(&*backend)
        });
        task.await.map_err(|error| {
            self.create_error(ErrorCode::Unavailable, format!("the request was aborted: {error}"))
        })
    }
}

async fn acquire_permit(semaphore: &Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_owned().await.expect("the semaphore is never closed")
}
