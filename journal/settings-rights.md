# Settings that name other prefixes

A write-only key for `show-a/` learned the name of an unannounced film from a lifecycle rule. Lifecycle rules, bucket tags and CORS rules
are the settings with free text, and now need a right in the whole bucket. Filtering the rules by prefix was rejected: their ids are free text
too, and a partial list looks like a complete one.

Versioning, object lock, the location and the fixed settings contain no names, and stay readable, because clients ask for them before
uploads and recursive deletions. The test also sends all four listings with markers before and after the permitted prefix.
