package client

import (
	"context"
	"net/http"
)

// A CreateRequest founds a new cluster.
type CreateRequest struct {
	// File is the cluster file that the nodes have started with.
	File []byte `json:"file"`
	// Incarnation is a random number above 1, with which every disk is stamped. A repeat of the request has the same.
	Incarnation uint64 `json:"incarnation,string"`
}

// Create founds a cluster whose nodes have started on empty disks. It needs the admin token. It answers 409 if the
// cluster has been founded already, or is too small, and 503 while a buffer, a store or the ledger is silent.
func (c *Client) Create(ctx context.Context, req CreateRequest) error {
	return c.call(ctx, http.MethodPost, "/v1/cluster/create", req, nil)
}
