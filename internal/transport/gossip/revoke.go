package gossip

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/base/clock"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
	"github.com/halcyon-daq/butterfly/internal/transport/wire"
)

// list answers GET /v1/revocations.
func (s *Service) list(w http.ResponseWriter, r *http.Request) error {
	s.MarkIfBehind(w, r)
	known, _ := s.identity.Revocations.List()
	list := []client.Revoked{}
	for _, name := range slices.Sorted(maps.Keys(known)) {
		list = append(list, describe(auth.Credential{Name: name, Serial: known[name]}))
	}
	return wire.WriteJSON(w, http.StatusOK, list)
}

// isRevoked answers GET /v1/revoked, by which a sender checks who has acknowledged its frame.
func (s *Service) isRevoked(w http.ResponseWriter, r *http.Request) error {
	if shown, ok := auth.CredentialIn(r.URL.Query().Get("certificate")); ok && s.identity.Revocations.Check(shown) != nil {
		return wire.WriteJSON(w, http.StatusOK, true)
	}
	if err := s.identity.Revoked(); err != nil { // it hears of no more revocations
		return wire.Errorf(http.StatusServiceUnavailable, "%w", err)
	}
	return wire.WriteJSON(w, http.StatusOK, false)
}

// tellOfRevoked answers the same question in headers. Clients ask with no token, since this keeper may be a thief.
func (s *Service) tellOfRevoked(h http.Header, r *http.Request) {
	shown, ok := auth.CredentialIn(r.URL.Query().Get("certificate"))
	if ok && s.identity.Revocations.Check(shown) != nil {
		h.Set("Butterfly-Revoked", "true")
		signed, _ := s.orders()
		if o, found := signed[shown.Name]; found {
			h.Set("Butterfly-Revocation", fmt.Sprint(o.Serial, " ", base64.StdEncoding.EncodeToString(o.Signature)))
		}
	} else if s.identity.Revoked() == nil { // or else it hears of no more revocations
		h.Set("Butterfly-Revocation", "none")
	}
}

func describe(c auth.Credential) client.Revoked {
	revoked := client.Revoked{Name: c.Name, Serial: c.Serial}
	if c.Serial != auth.JobSerial {
		revoked.Issued = auth.IssueTime(c.Serial)
	}
	return revoked
}

// revoke answers POST /v1/revocations.
func (s *Service) revoke(w http.ResponseWriter, r *http.Request) error {
	var req client.RevokeRequest
	if err := wire.ReadJSON(r, &req); err != nil {
		return err
	}
	meant, err := newestMeant(r)
	if err != nil {
		return err
	}
	sign, err := wire.Signer(r)
	if err != nil {
		return err
	}
	target, warning, err := s.choose(r.Context(), req)
	if err != nil {
		return err
	}
	outcome := client.Revocation{Revoked: describe(target), Warning: warning, Already: s.identity.Revocations.Check(target) != nil}
	// A request that was given up may arrive after the name has been given a new credential.
	takesNewest := req.Keep == "" && target.Serial != auth.JobSerial
	if takesNewest && !outcome.Already && req.Serial == 0 && (meant == 0 || req.DryRun) {
		if err := s.refuseRepeat(target); err != nil {
			return err
		}
	}
	if takesNewest && !outcome.Already && req.Serial == 0 && !req.DryRun {
		if err := s.checkMeant(target, meant); err != nil {
			w.Header().Set(client.VersionHeader, strconv.FormatInt(target.Serial, 10))
			return err
		}
	}
	if !req.DryRun {
		s.log.Warn("revoking", "name", target.Name, "by", wire.Bearer(r), "client", r.RemoteAddr)
		revoked := s.unsigned()
		revoked[target.Name] = max(revoked[target.Name], target.Serial)
		news := s.sign(sign, revoked)
		s.forewarn(r.Context(), target.Name, news)
		outcome.Sites, outcome.Unreached = s.spread(r.Context(), news)
	}
	return wire.WriteJSON(w, http.StatusOK, outcome)
}

// RevokeReplaced shuts out every token that `init` has replaced. A new cluster begins with that, since an earlier one
// with the same secrets may have revoked any of them.
func (s *Service) RevokeReplaced(ctx context.Context, sign auth.AdminSigner) error {
	replaced, err := s.identity.Replaced()
	if len(replaced) > 0 {
		s.spread(ctx, s.sign(sign, replaced))
	}
	return err
}

// noVersion is the version of a request that names none.
const noVersion = math.MaxInt64

// checkMeant refuses to revoke a credential that may have been issued after the request was sent.
// Without a version, that is the successor of one that is revoked already, perhaps by this very request's repeat.
func (s *Service) checkMeant(target auth.Credential, meant int64) error {
	status := http.StatusConflict
	if revoked, _ := s.identity.Revocations.List(); meant == noVersion && revoked[target.Name] != 0 {
		status = http.StatusPreconditionRequired
	} else if target.Serial <= meant {
		return nil
	}
	return wire.Errorf(status, "the newest credential of %s was not revoked, since it may have been issued after "+
		"this command was given: to revoke it, give the command again, or repeat the request with %s: %d",
		target.Name, client.VersionHeader, target.Serial)
}

// refuseRepeat refuses to pick the successor of a credential that is revoked already, for a client that names neither.
// Its command may be a repeat of the first, unless that one named this very credential as the one to keep.
func (s *Service) refuseRepeat(target auth.Credential) error {
	if revoked, _ := s.identity.Revocations.List(); revoked[target.Name] == 0 ||
		revoked[target.Name] == target.Serial-1 {
		return nil
	}
	return wire.Errorf(http.StatusConflict, "%s was revoked before, and its replacement of %s still works. To revoke "+
		"that too, add --serial %d", target.Name, auth.IssueTime(target.Serial).Format(time.RFC3339), target.Serial)
}

// newestMeant is a request's version: the newest serial that its client was told of.
func newestMeant(r *http.Request) (int64, error) {
	switch text := r.Header.Get(client.VersionHeader); {
	case r.Header.Values(client.VersionHeader) == nil:
		return noVersion, nil
	case text == client.AskVersion:
		return 0, nil
	default:
		const maxDigits = 19
		serial, err := strconv.ParseUint(text, 10, 64)
		if err != nil || len(text) > maxDigits {
			return 0, wire.Errorf(http.StatusBadRequest, "%s must be a number or %q, not %.40q", client.VersionHeader, client.AskVersion, text)
		}
		return int64(min(serial, math.MaxInt64)), nil
	}
}

// choose finds the newest credential that a request means to shut out, and what that would cost.
func (s *Service) choose(ctx context.Context, req client.RevokeRequest) (target auth.Credential, warning string, err error) {
	target.Name = req.Name
	if req.Serial < 0 || req.Serial > 0 && (req.Keep != "" || strings.Contains(req.Name, "/")) {
		return target, "", wire.Errorf(
			http.StatusBadRequest,
			"a serial is above 0, and goes with neither a job nor a credential to keep",
		)
	}
	if req.Keep != "" {
		kept, err := s.identity.Identify(req.Keep)
		if err == nil && kept.Name != req.Name {
			err = fmt.Errorf("it belongs to %s, not to %.80s", kept.Name, req.Name)
		}
		if err == nil {
			err = s.identity.Revocations.Check(kept)
		}
		if err != nil {
			return target, "", wire.Errorf(http.StatusBadRequest, "the credential to keep: %w", err)
		}
		target.Serial = kept.Serial - 1
		return target, "", nil
	}

	if node, job, isJob := strings.Cut(req.Name, "/"); isJob {
		if n := s.config.Node(node); n == nil || n.Role != cluster.Worker || frame.CheckName(job) != nil {
			return target, "", wire.Errorf(http.StatusNotFound, "%.140q is not WORKER/JOB for any worker in the cluster file", req.Name)
		}
		target.Serial = auth.JobSerial
		if newest, _ := s.newest(ctx, req.Name); newest == 0 {
			warning = "No keeper is talking to a job of that name just now, so check its spelling."
		}
		return target, warning, nil
	}

	if warning, err = s.checkImpact(req.Name); err != nil {
		return target, "", err
	}
	newest, claimed := s.newest(ctx, req.Name)
	if claimed > newest {
		warning = strings.TrimSpace(warning + " Another keeper names a credential that is dated in the future, " +
			"which is not revoked. If there is one, renew it, and revoke with --keep.")
	}
	if target.Serial = newest; target.Serial == 0 {
		return target, "", wire.Errorf(http.StatusNotFound, "no keeper knows of a credential named %.80q: there is no node or token:NAME of that name, or "+
			"the keepers' issued.json is older than it", req.Name)
	}
	if req.Serial > newest {
		return target, "", wire.Errorf(http.StatusNotFound, "no keeper knows of a credential of %s with so high a "+
			"serial: its newest has %d", req.Name, newest)
	}
	target.Serial = cmp.Or(req.Serial, newest)
	return target, warning, nil
}

// checkImpact says what the cluster will lack while a name has no credential that works.
// It refuses what would leave nobody to revoke with, or stop every stream at once.
func (s *Service) checkImpact(name string) (warning string, err error) {
	const replaceFirst = "Issue a new one with `butterfly init --renew %s`, put it to use, and then revoke with --keep FILE"
	switch name {
	case auth.TokenPrefix + auth.AdminToken:
		return "", wire.Errorf(http.StatusConflict, "that would lock you out. "+replaceFirst, name)
	case auth.TokenPrefix + auth.DetectorToken:
		return "", wire.Errorf(http.StatusConflict, "that would stop data taking. "+replaceFirst, name)
	case s.self.Name:
		if s.working("", cluster.Keeper, s.self) == 0 {
			return "", wire.Errorf(http.StatusConflict, "%s is the last keeper, so nothing could be revoked after it. "+replaceFirst, name, name)
		}
		return "", wire.Errorf(http.StatusServiceUnavailable, "a keeper cannot see its own revocation through: ask another")
	}
	n := s.config.Node(name)
	switch {
	case n == nil:
		return "", nil
	case n.Role == cluster.Buffer:
		return fmt.Sprintf("No frame can leave %s until it has a new certificate. Once it is full, data taking stops for its streams.", name), nil
	case n.Role == cluster.Ledger:
		if 2*s.working("", n.Role, n) <= len(s.config.Select("", n.Role)) {
			return fmt.Sprintf("Without %s the ledger has no majority, so no result can be committed.", name), nil
		}
	case s.working(n.Location, n.Role, n) == 0:
		return fmt.Sprintf("Without %s, %s has no %s.", name, n.Location, n.Role), nil
	}
	return "", nil
}

// ShutOut names the nodes whose newest certificate is revoked.
func (s *Service) ShutOut() (names []string) {
	known, _ := s.identity.Revocations.List()
	for _, n := range s.config.Now().Nodes {
		if known[n.Name] != 0 && known[n.Name] >= s.newestHere(n.Name) {
			names = append(names, n.Name)
		}
	}
	return names
}

// working counts the nodes with a role, but for one, whose newest certificate is not revoked.
func (s *Service) working(location string, role cluster.Role, but *cluster.Node) (count int) {
	shutOut := s.ShutOut()
	for _, n := range s.config.Select(location, role) {
		if n != but && !slices.Contains(shutOut, n.Name) {
			count++
		}
	}
	return count
}

// newest is the highest serial under a name that any keeper knows of, or 0.
// Another keeper may have claimed a higher one, and not been believed.
func (s *Service) newest(ctx context.Context, name string) (newest, claimed int64) {
	ctx, cancel := context.WithTimeout(ctx, answerWait/2)
	defer cancel()
	// The node in question has no say, or it could rule out every certificate of its successors.
	keepers := slices.DeleteFunc(s.others("", cluster.Keeper), func(n *cluster.Node) bool { return n.Name == name })
	newest = s.newestHere(name)
	for reply := range ask(ctx, s.client, keepers, request{About: name}) {
		// Nor has a stolen keeper's key: what `init` issues later has a serial above the present time.
		if auth.IssueTime(reply.Newest).Before(clock.Now()) {
			newest = max(newest, reply.Newest)
		}
		claimed = max(claimed, reply.Newest)
	}
	return newest, claimed
}

// newestHere goes by what this keeper has been shown, and by what `init` last issued.
func (s *Service) newestHere(name string) int64 {
	issued, err := s.identity.Issued()
	if err != nil {
		s.log.Warn("cannot read which credentials were issued", "error", err)
	}
	return max(issued[name], s.identity.Revocations.Newest(name))
}

// forewarn tells a node of its own revocation, while we may still talk to it. If it is
// honest it then says why it is not ready, and sends its clients elsewhere.
func (s *Service) forewarn(ctx context.Context, name string, news orders) {
	if n := s.config.Node(name); n != nil && n.Addr != "" && n != s.self {
		ctx, cancel := context.WithTimeout(ctx, answerWait/2)
		_, _ = exchange.Call(ctx, s.client, n, request{Orders: news}) // it may well be dead
		cancel()
	}
}

// spread heeds some orders here, and has every node that it can reach save them.
// It returns the sites where a keeper has done so, and the nodes that will hear later.
func (s *Service) spread(ctx context.Context, news orders) (sites, unreached []string) {
	s.heed(news)
	for _, name := range slices.Sorted(maps.Keys(news)) {
		s.log.Warn("revoked", "name", name, "serial", news[name].Serial)
	}

	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	known, _ := s.identity.Revocations.List()
	sites = []string{s.self.Location}
	// Those that are revoked themselves are not waited for.
	others := slices.DeleteFunc(s.followed(), func(n *cluster.Node) bool {
		return known[n.Name] != 0 && known[n.Name] >= s.newestHere(n.Name)
	})
	signed, _ := s.orders()
	replies := ask(ctx, s.client, others, request{Known: signed.serials(), Orders: signed})
	if err := s.save(ctx); err != nil {
		unreached = append(unreached, s.self.Name)
	}
	for reply := range replies {
		switch {
		case reply.err != nil:
			unreached = append(unreached, reply.from.Name)
		case reply.from.Role == cluster.Keeper && !slices.Contains(sites, reply.from.Location):
			sites = append(sites, reply.from.Location)
		}
	}
	slices.Sort(unreached)
	return sites, unreached
}
