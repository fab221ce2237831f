//! Keeps the last addresses of a node, so that a resolver outage does not cut it off.
//!
//! An outdated address is harmless, because the handshake authenticates the peer.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::net::lookup_host;
use tokio::time::Instant;

use super::NodeAddress;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

type Lookup = Box<dyn Fn() -> BoxFuture<'static, io::Result<Vec<SocketAddr>>> + Send + Sync>;

pub(super) struct Resolver {
    lookup: Lookup,
    addresses: Mutex<Vec<SocketAddr>>,
    /// When the last refresh ended. Locked while one runs.
    refreshed_at: Arc<tokio::sync::Mutex<Instant>>,
}

impl Resolver {
    pub(super) fn new(address: NodeAddress) -> Arc<Self> {
        Self::from_lookup(Box::new(move || {
            let name = (address.host.clone(), address.port);
            async { Ok(lookup_host(name).await?.collect()) }.boxed()
        }))
    }

    fn from_lookup(lookup: Lookup) -> Arc<Self> {
        let refreshed_at = Arc::new(Instant::now().into());
        Arc::new(Self { lookup, addresses: Mutex::default(), refreshed_at })
    }

    /// Waits for a lookup only if none has ever succeeded, since a failing one can take many
    /// seconds. Otherwise it refreshes the addresses in the background, for the next caller.
    pub(super) async fn resolve_addresses(self: &Arc<Self>) -> io::Result<Vec<SocketAddr>> {
        let addresses = self.addresses.lock().clone();
        if addresses.is_empty() {
            return self.refresh_addresses().await;
        }
        if let Ok(mut refreshed_at) = self.refreshed_at.clone().try_lock_owned()
            && refreshed_at.elapsed() >= REFRESH_INTERVAL
        {
            let resolver = self.clone();
            tokio::spawn(async move {
                if let Err(error) = resolver.refresh_addresses().await {
                    metrics::counter!("barrow_rpc_lookup_failures_total").increment(1);
                    tracing::debug!(%error, "kept the last addresses of a peer");
                }
                *refreshed_at = Instant::now();
            });
        }
        Ok(addresses)
    }

    #[cfg(test)]
    pub(super) fn has_addresses(&self) -> bool {
        !self.addresses.lock().is_empty()
    }

    async fn refresh_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        (self.lookup)().await.inspect(|addresses| self.addresses.lock().clone_from(addresses))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{err, ok, pending};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_last_address_outlasts_failing_and_hanging_lookups_and_a_new_one_replaces_it() {
        let [first, second] = [1, 2].map(|port| vec![SocketAddr::from(([127, 0, 0, 1], port))]);
        let create_failure = || err(io::Error::other("no resolver")).boxed();
        let answers = [
            create_failure(),
            ok(first.clone()).boxed(),
            create_failure(),
            ok(second.clone()).boxed(),
            pending().boxed(),
        ];
        let answers = Mutex::new(answers.into_iter());
        let resolver = Resolver::from_lookup(Box::new(move || answers.lock().next().unwrap()));
        assert!(resolver.resolve_addresses().await.is_err());
        for expected in [&first, &first, &first, &second, &second] {
            assert_eq!(&resolver.resolve_addresses().await.unwrap(), expected);
            tokio::time::sleep(2 * REFRESH_INTERVAL).await;
        }
    }
}
