package protocol

import (
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/bundle"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// What a keeper has its site's stores do for the site's archive.
var (
	// Upload sends a bundle there.
	Upload = method[UploadRequest, bundle.Sent]("upload", cluster.Keeper)
	// Evict deletes copies that the archive has just been proven to have.
	Evict = method[EvictRequest, Done]("evict", cluster.Keeper)
	// Retrieve takes frames back.
	Retrieve = method[bundle.Retrieval, Done]("retrieve", cluster.Keeper)
)

// Archived asks a store which frames of a run, by stream, its archive has ever told it that it has.
var Archived = method[uint64, map[string]frame.Set]("archived", cluster.Store, cluster.Keeper)

// An EvictRequest names some frames of one bundle, and lets the store ask the archive for that.
// With no frames, the store only asks, and remembers the answer.
type EvictRequest struct {
	Bundle bundle.Contents
	Frames frame.Set
	Loan   bundle.Loan
}

// An UploadRequest says what a bundle holds, and where which part of it is to go.
type UploadRequest struct {
	Bundle BundleOffer
	To     bundle.Upload
}
