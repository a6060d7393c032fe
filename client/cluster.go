package client

import (
	"context"
	"net/http"
)

// A ClusterMap is the cluster file that all nodes go by.
type ClusterMap struct {
	// Held is as in MapStatus.
	Held []string `json:"held,omitempty"`
	// Epoch counts the cluster's maps from 1. With 0, the keeper has heard of none, and File is its own.
	Epoch uint64 `json:"epoch"`
	File  []byte `json:"file"`
	// Signature, if set, is the authority's, of SignedFile. That is the last file that it signed.
	Signature  []byte `json:"signature,omitempty"`
	SignedFile []byte `json:"signed_file,omitempty"`
	// SignatureNumber is signed with the file. NewestNumber is the highest that the keeper has found genuine.
	SignatureNumber int64 `json:"signature_number,omitempty"`
	NewestNumber    int64 `json:"newest_number,omitempty"`
	// Unwarranted is as in MapStatus. If it is set, File is the last that the keeper trusted, if it has trusted any.
	Unwarranted string `json:"unwarranted,omitempty"`
}

// A MapStatus says which map a keeper goes by.
type MapStatus struct {
	// Epoch is 0 while the keeper has heard of no map, and goes by its own file.
	Epoch uint64 `json:"epoch"`
	// Maintenance is set while a site is in one.
	Maintenance *Maintenance `json:"maintenance,omitempty"`
	// Behind names a machine that may go by a newer map. The keeper records no loss meanwhile.
	Behind string `json:"behind,omitempty"`
	// Refusal says why the changes in the keeper's own file are not made.
	Refusal string `json:"refusal,omitempty"`
	// Unwarranted says how the map could destroy data, if no admin has vouched for that. The keeper does not follow it.
	Unwarranted string `json:"unwarranted,omitempty"`
	// Missigned says that another authority signed the map. Workers then run a program only if their files agree.
	Missigned bool `json:"missigned,omitempty"`
	// Held names the programs that an earlier release has run, and that wait for a signed file to be applied.
	Held []string `json:"held,omitempty"`
}

// An ApplyRequest makes a cluster file the cluster's own.
type ApplyRequest struct {
	File []byte `json:"file"`
	// Signature is the authority's, of File and SignatureNumber, which must be above the map's NewestNumber.
	// A change to programs or archives needs it, and so does one that evicts or purges sooner.
	Signature       []byte `json:"signature,omitempty"`
	SignatureNumber int64  `json:"signature_number,omitempty"`
	// GiveUp names what File removes although it is in use: silent machines, and open runs' streams and programs.
	GiveUp []string `json:"give_up,omitempty"`
	// Hold names held programs that are to stay so. A signed file releases all others.
	Hold []string `json:"hold,omitempty"`
	// DryRun changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
	// Replaces is the Epoch with which a dry run has answered. It keeps a late request from undoing a newer one.
	Replaces *uint64 `json:"replaces,omitempty"`
}

// Applied is the outcome of an ApplyRequest.
type Applied struct {
	// Epoch is the cluster's, after the request.
	Epoch uint64 `json:"epoch"`
	// Changes has a line for each difference, for people to read.
	Changes  []string `json:"changes"`
	Warnings []string `json:"warnings,omitempty"`
	// Unreached are the nodes that have not confirmed the new map. They get it when they are back.
	Unreached []string `json:"unreached,omitempty"`
}

// ClusterMap is the newest map that a keeper has heard of. It needs the admin token.
func (c *Client) ClusterMap(ctx context.Context) (m ClusterMap, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/cluster", nil, &m)
	return m, err
}

// Apply changes the cluster's nodes, streams, programs and settings, with no restart. It needs the admin token.
func (c *Client) Apply(ctx context.Context, req ApplyRequest) (outcome Applied, err error) {
	err = c.call(ctx, http.MethodPost, "/v1/cluster", req, &outcome)
	return outcome, err
}
