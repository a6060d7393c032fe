package client

import (
	"context"
	"net/http"
	"time"

	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

// A Maintenance is planned work at a site. Until it ends, the site's workers drain, and the alarms that its absence
// explains are quiet. Neither holds while the other site is out.
type Maintenance struct {
	Site  string    `json:"site,omitempty"`
	Until time.Time `json:"until"`
}

// BeginMaintenance begins a site's maintenance, or moves its end. It needs the admin token. The status is 409 while
// the other site is out, or is in maintenance itself.
func (c *Client) BeginMaintenance(ctx context.Context, site string, until time.Time) error {
	return c.maintain(ctx, http.MethodPut, site, Maintenance{Until: until})
}

// EndMaintenance ends a site's maintenance before its time, if it has one.
func (c *Client) EndMaintenance(ctx context.Context, site string) error {
	return c.maintain(ctx, http.MethodDelete, site, nil)
}

func (c *Client) maintain(ctx context.Context, method, site string, body any) error {
	if err := frame.CheckName(site); err != nil {
		return malformed(err)
	}
	return c.call(ctx, method, "/v1/sites/"+site+"/maintenance", body, nil)
}
