//! A waker for each shard stream, so that a part's task polls only the streams that can advance.
//!
//! The task also runs for every chunk of the body, and by then the state of its 12 sockets has left
//! the CPU cache.

use std::array;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::task::{Context, Wake, Waker};

use barrow_types::{MemberIndex, MemberSet, SET_SIZE};
use futures::task::AtomicWaker;

pub(super) struct StreamWakers {
    shared: Arc<WakeState>,
    wakers: [Waker; SET_SIZE],
}

#[derive(Default)]
struct WakeState {
    /// One bit per member.
    woken_bits: AtomicU16,
    task: AtomicWaker,
}

struct MemberWaker {
    shared: Arc<WakeState>,
    member: MemberIndex,
}

impl Wake for MemberWaker {
    fn wake(self: Arc<Self>) {
        self.shared.woken_bits.fetch_or(1 << self.member, Ordering::AcqRel);
        self.shared.task.wake();
    }
}

impl StreamWakers {
    pub fn new() -> Self {
        let shared = Arc::<WakeState>::default();
        let wakers = array::from_fn(|member| {
            Arc::new(MemberWaker { shared: shared.clone(), member }).into()
        });
        Self { shared, wakers }
    }

    /// Returns the members that were woken since the previous call. The next one wakes `task`.
    pub fn take_woken(&self, task: &Waker) -> MemberSet {
        self.shared.task.register(task);
        let bits = self.shared.woken_bits.swap(0, Ordering::AcqRel);
        (0..SET_SIZE).filter(|member| bits & (1 << member) != 0).collect()
    }

    /// Returns the context in which to poll the stream of `member`.
    pub fn get_context(&self, member: MemberIndex) -> Context<'_> {
        Context::from_waker(&self.wakers[member])
    }
}
