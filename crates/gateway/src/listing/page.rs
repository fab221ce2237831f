//! Arguments and results of listings.

/// Selects one page of a listing. An empty string stands for an absent parameter.
#[derive(Clone, Debug, Default)]
pub struct ListRequest {
    pub bucket: String,
    pub prefix: String,
    pub delimiter: String,
    /// Only keys and common prefixes that sort after this string are listed.
    pub start_after: String,
    /// The maximum number of entries, common prefixes included.
    pub limit: usize,
}

impl ListRequest {
    /// Returns how many entries show whether the page is truncated. In S3, a page with a limit of
    /// zero never is.
    pub(crate) fn get_lookahead_count(&self) -> usize {
        if self.limit == 0 { 0 } else { self.limit.saturating_add(1) }
    }

    pub(crate) fn create_page<T>(&self, mut entries: Vec<ListEntry<T>>) -> ListPage<T> {
        let is_truncated = entries.len() > self.limit;
        entries.truncate(self.limit);
        ListPage { entries, is_truncated }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListEntry<T> {
    Key(String, T),
    CommonPrefix(String),
}

impl<T> ListEntry<T> {
    /// Returns the key or the common prefix. That of a page's last entry is the `start_after` of
    /// the next page.
    pub fn get_name(&self) -> &str {
        match self {
            Self::Key(name, _) | Self::CommonPrefix(name) => name,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListPage<T> {
    /// In ascending order of their names' UTF-8 bytes.
    pub entries: Vec<ListEntry<T>>,
    pub is_truncated: bool,
}
