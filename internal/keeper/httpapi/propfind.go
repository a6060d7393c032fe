package httpapi

import (
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"path"
	"time"

	"github.com/halcyon-daq/butterfly/internal/transport/wire"

	"github.com/halcyon-daq/butterfly/internal/keeper/request"
)

// An entry is a file of the WebDAV tree or, if it has no checksum, a collection.
type entry struct {
	name, checksum string
	size           int64
	modified       time.Time
}

// A description is one response of a multistatus (RFC 4918, section 14.24).
type description struct {
	Href string `xml:"D:href"`
	Prop struct {
		Type struct {
			Collection *struct{} `xml:"D:collection"`
		} `xml:"D:resourcetype"`
		Length   int64  `xml:"D:getcontentlength"`
		Modified string `xml:"D:getlastmodified,omitempty"`
		ETag     string `xml:"D:getetag,omitempty"`
	} `xml:"D:propstat>D:prop"`
	Status string `xml:"D:propstat>D:status"`
}

func (e entry) describe(href string) description {
	href = (&url.URL{Path: href}).EscapedPath()
	d := description{Href: href, Status: "HTTP/1.1 200 OK"}
	if e.checksum == "" {
		d.Href, d.Prop.Type.Collection = href+"/", &struct{}{}
	} else {
		d.Prop.Length, d.Prop.ETag = e.size, wire.ETag(e.checksum)
	}
	if !e.modified.IsZero() {
		d.Prop.Modified = e.modified.Format(http.TimeFormat)
	}
	return d
}

// writeProperties answers a PROPFIND with all the properties that there are,
// whichever it asked for. x/net/webdav refuses the way in which davix and gfal2 ask.
func writeProperties(w http.ResponseWriter, r *http.Request, self entry, members []entry) error {
	href := path.Clean(r.URL.Path)
	w.Header().Set("Content-Type", "application/xml; charset=utf-8")
	w.WriteHeader(http.StatusMultiStatus)
	if _, err := io.WriteString(w, xml.Header+`<D:multistatus xmlns:D="DAV:">`); err != nil {
		return err
	}
	encoder, response := xml.NewEncoder(w), xml.StartElement{Name: xml.Name{Local: "D:response"}}
	if err := encoder.EncodeElement(self.describe(href), response); err != nil {
		return err
	}
	for _, member := range members {
		if err := encoder.EncodeElement(member.describe(path.Join(href, member.name)), response); err != nil {
			return err
		}
	}
	_, err := io.WriteString(w, "</D:multistatus>")
	return err
}

func writeOptions(w http.ResponseWriter, _ *http.Request, _ request.Target) error {
	w.Header().Set("Allow", "OPTIONS, GET, HEAD, PROPFIND")
	w.Header().Set("DAV", "1")
	return nil
}
