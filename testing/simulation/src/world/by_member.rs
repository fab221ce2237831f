//! The disks or drives that have the members of one set now.

use std::ops::Deref;
use std::sync::OnceLock;

use barrow_types::{MemberIndex, SET_SIZE};

/// An array whose items a move replaces through a shared reference, so that every running check sees
/// the move. It keeps the earlier arrays, because references to them may exist.
pub struct ByMember<T> {
    items: [T; SET_SIZE],
    next: OnceLock<Box<Self>>,
}

impl<T: Clone> ByMember<T> {
    pub fn new(items: [T; SET_SIZE]) -> Self {
        Self { items, next: OnceLock::new() }
    }

    pub fn replace_item(&self, member: MemberIndex, item: T) {
        if let Some(next) = self.next.get() {
            return next.replace_item(member, item);
        }
        let mut items = self.items.clone();
        items[member] = item;
        self.next.get_or_init(|| Box::new(Self::new(items)));
    }
}

impl<T> Deref for ByMember<T> {
    type Target = [T; SET_SIZE];

    fn deref(&self) -> &Self::Target {
        self.next.get().map_or(&self.items, |next| next)
    }
}

impl<'a, T> IntoIterator for &'a ByMember<T> {
    type Item = &'a T;
    type IntoIter = std::slice::Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}
