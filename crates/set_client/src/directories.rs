//! Tells operators where a member is mounted. Its id counts from 0, and mount points often from 1.

use barrow_types::{MemberIndex, MemberSet};

use crate::client::SetClient;

impl SetClient {
    /// Returns `None` for a disk of an expansion that this node's configuration lacks.
    pub fn get_member_directory(&self, member: MemberIndex) -> Option<&str> {
        self.config.disk_directories.get(&self.get_disk(member)).map(String::as_str)
    }

    /// Returns the text for messages, such as `store7/disk3 at /mnt/disk4`.
    pub fn describe_member(&self, member: MemberIndex) -> String {
        let name = self.get_member_name(member);
        let directory = self.get_member_directory(member);
        directory.map_or_else(|| name.clone(), |directory| format!("{name} at {directory}"))
    }

    pub fn describe_members(&self, members: MemberSet) -> Vec<String> {
        members.iter().map(|member| self.describe_member(member)).collect()
    }
}
