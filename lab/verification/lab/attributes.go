package lab

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"

	"github.com/halcyon-daq/butterfly/lab/verification/record"
)

const attributesHeader, attributesCheck = "Butterfly-Attributes", "attributes"

// labelMark begins the samples that are sent with attributes.
const labelMark = "labelled"

// attributes follow from a sample's bytes, so that no two samples have the same.
func (f sample) attributes() map[string]string {
	if !bytes.HasPrefix(f.data, []byte(labelMark)) {
		return nil
	}
	return map[string]string{
		"name": record.Sum(f.data) + ".raw", "time": "2027-01-04T10:00:12.25Z", "beam": `10 "x" 100`,
	}
}

// encodedAttributes is the value of the header, or empty if the sample has none.
func (f sample) encodedAttributes() string {
	if f.attributes() == nil {
		return ""
	}
	text, _ := json.Marshal(f.attributes()) // strings can always be written
	return string(text)
}

func (f sample) headers() []string {
	if text := f.encodedAttributes(); text != "" {
		return []string{attributesHeader, text}
	}
	return nil
}

// sendLabelled sends frames with attributes, in each of the disk's layouts.
func (s *stage) sendLabelled() (frames []sample) {
	for _, size := range []int{1000, 200_000, 1_100_000} {
		frames = append(frames, s.send(attributesCheck, size, labelMark)...)
	}
	return frames
}

// requireAttributes requires that a site serves the frames from its own disks, with just the attributes that were sent.
func (s *stage) requireAttributes(site string, frames []sample) {
	for _, f := range frames {
		var header string
		if !s.eventually(attributesCheck, site+" serves "+f.Key.String(), func() bool {
			a := s.Client.Get(s.ctx, s.quietURL(s.keeper(site), f.path()+"?local=true"))
			header = a.Header.Get(attributesHeader)
			return a.OK() && bytes.Equal(a.Body, f.data)
		}) {
			return
		}
		var got map[string]string
		readable := header == "" || json.Unmarshal([]byte(header), &got) == nil
		s.require(attributesCheck, readable && maps.Equal(got, f.attributes()),
			"%s serves %s with the attributes %q, and it was sent with %q", site, f.Key, header, f.encodedAttributes())
	}
}

// repairLabelled passes frames from the buffers' disks to one site, from there to the other, and back.
// Each time, the copies that they came from are then destroyed.
func repairLabelled(s *stage, a, b string) {
	heal := s.cut(readout)
	frames := s.sendLabelled()
	s.hold(0, s.cutPower(s.all("buffer")), heal)
	s.awaitBuffers()
	renamed := []string{attributesHeader, `{"name":"other"}`}
	for _, f := range frames {
		url := s.quietURL(s.Client.Streams[f.Stream], f.path())
		answer := s.Client.Do(s.ctx, http.MethodPut, url, f.data, renamed...)
		s.require(attributesCheck, answer.Status == http.StatusConflict,
			"%s gets 409 under another name: %v", f.Key, answer)
	}
	s.awaitAtBothSites(attributesCheck, frames)
	for _, location := range []string{readout, a, b} {
		s.recover("a location is destroyed")
		s.hold(0, s.wipe(s.all(location)))
		s.requireAttributes(a, frames)
		s.requireAttributes(b, frames)
	}
}
