package gossip

import (
	"context"
	"net/http"

	"github.com/halcyon-daq/butterfly/client"
)

// MarkIfBehind has a keeper ask for newer revocations and maps, before it shows its own. Unless another location then
// has nothing that the keeper lacks, the answer says that it may be behind.
func (s *Service) MarkIfBehind(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), answerWait)
	defer cancel()
	known, _ := s.orders()
	held, _ := s.maps.Current()
	reports := map[string][]report{}
	for reply := range ask(ctx, s.client, s.sample(), request{Known: known.serials(), MapSerial: held.Serial}) {
		if at := reply.from.Location; reply.err == nil {
			news := report{from: reply.from, known: s.genuine(reply.News), newerMap: reply.Map}
			reports[at] = append(reports[at], news)
		}
	}
	confirmed := false
	for _, at := range s.config.Locations() {
		if s.hearAll(reports[at]) && len(reports[at]) > 0 && at != s.self.Location {
			confirmed = true
		}
	}
	if !confirmed {
		w.Header().Set(client.BehindHeader, s.self.Name+": no other location confirms its map and its revocations")
	}
}
