package client

// An ArchiveStatus is how one site's archiving stands.
type ArchiveStatus struct {
	Site string `json:"site"`
	// UnarchivedBytes are the frames in its stores that it has yet to copy, and EvictableBytes those that it may drop.
	UnarchivedBytes int64 `json:"unarchived_bytes"`
	EvictableBytes  int64 `json:"evictable_bytes"`
	// Problem says why copying or eviction is stuck.
	Problem string `json:"problem,omitempty"`
}
