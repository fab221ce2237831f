//! Counters for rare branches. The simulation's test fails if no seed reaches one of them.

use std::sync::atomic::{AtomicU64, Ordering};

#[doc(hidden)]
pub use inventory;

/// One use of [`mark_rare_branch`](crate::mark_rare_branch).
pub struct RareBranch {
    pub description: &'static str,
    /// `file:line`.
    pub location: &'static str,
    hit_count: AtomicU64,
}

impl RareBranch {
    pub const fn new(description: &'static str, location: &'static str) -> Self {
        Self { description, location, hit_count: AtomicU64::new(0) }
    }

    pub fn record_hit(&self) {
        self.hit_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Counts all threads of the process.
    pub fn get_hit_count(&self) -> u64 {
        self.hit_count.load(Ordering::Relaxed)
    }
}

#[doc(hidden)]
pub struct Registration(pub &'static RareBranch);

inventory::collect!(Registration);

/// Returns every marked branch of the program, including those that never ran, in no fixed order.
pub fn list_rare_branches() -> impl Iterator<Item = &'static RareBranch> {
    inventory::iter::<Registration>().map(|registration| registration.0)
}

/// Marks a branch that only a fault or a race reaches, and that the simulation must reach.
#[macro_export]
macro_rules! mark_rare_branch {
    ($description:literal) => {{
        static BRANCH: $crate::coverage::RareBranch =
            $crate::coverage::RareBranch::new($description, concat!(file!(), ":", line!()));
        $crate::coverage::inventory::submit!($crate::coverage::Registration(&BRANCH));
        BRANCH.record_hit();
    }};
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn branch_is_listed_before_its_first_hit() {
        let branch = list_rare_branches().find(|branch| branch.description == "example").unwrap();
        assert_eq!(branch.get_hit_count(), 0);
        mark_rare_branch!("example");
        assert_eq!(branch.get_hit_count(), 1);
    }
}
