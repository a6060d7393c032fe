package client

import (
	"context"
	"encoding/json"
	"net/url"
	"strings"
	"time"
)

// An Outgoing is a frame with all that can be said about sending it. Only Name and Data are needed.
type Outgoing struct {
	Name Name
	Data []byte
	// Attributes are a JSON object of strings, of at most 1 KiB, such as EncodeAttributes makes. They are part of the
	// frame, so the same bytes with other attributes are a conflict.
	Attributes string
	// Wait is how long the frame may wait for room.
	Wait time.Duration
	// Queued is as in Sender.SendQueued, and Spare as in Client.SendSpare.
	Queued time.Duration
	Spare  bool
}

// SendFrame is Send for a frame that may have attributes.
func (c *Client) SendFrame(ctx context.Context, f Outgoing) error {
	_, err := c.newDelivery(f, url.Values{}).run(ctx)
	return err
}

// EncodeAttributes spells a frame's attributes for an Outgoing. "name" and "time" (RFC 3339) have a meaning.
// Bytes that are not UTF-8 become U+FFFD.
func EncodeAttributes(values map[string]string) string {
	if len(values) == 0 {
		return ""
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(values) // strings never fail
	return strings.ReplaceAll(strings.TrimSpace(text.String()), "\x7f", `\u007f`)
}
