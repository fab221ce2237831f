//! The set to which a register's id hashes.

use barrow_set_client::SetClient;
use barrow_types::RegisterId;

use crate::state::Gateway;

impl Gateway {
    pub fn get_home_set(&self, register: RegisterId) -> SetClient {
        self.cluster.get_set(self.cluster.map.get_set(register))
    }
}
