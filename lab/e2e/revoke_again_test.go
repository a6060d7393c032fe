package e2e

import (
	"regexp"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// Bug 6020. One token is revoked and never renewed, and the other is replaced first.
func TestAWipeRevivesNoRevokedToken(t *testing.T) {
	u := newOperator(t, leanShape())
	token := func(name string) string { return " --token " + must(auth.ReadToken(u.Config, name)) }
	reader, detector := token(auth.ReaderToken), token(auth.DetectorToken)
	u.expect(0, "revoke token:reader")
	u.expect(0, "init --cluster "+u.ConfigPath()+" --renew token:detector")
	u.expect(0, "revoke token:detector --keep "+u.Config.Secrets+"/tokens/detector")
	create := "cluster create " + u.ConfigPath()
	wipe := func() {
		u.destroy(u.Config.Nodes...)
		u.startAllBut()
		u.expect(0, create)
		u.eventually(0, "run start 1"+token(auth.DetectorToken))
		u.expect(exitDenied, "run start 2"+detector, "revoked")
	}

	// Bug 6023. The step that changes the name is left out.
	u.destroy(u.Config.Nodes...)
	u.startAllBut()
	u.expect(exitRefused, create, "change `name`")
	u.eventually(exitUnreachable, "run list --patience 1s"+reader, "cluster create")

	u.reuseSecrets() // which still revives no token that has been replaced
	wipe()
	u.kill(u.Config.Nodes...)
	u.edit(func(c *cluster.Config) { c.Name += "-2" })
	wipe()
	u.atBothSites(0, "run list"+token(auth.ReaderToken))
	for _, site := range u.Config.Sites {
		u.expect(exitDenied, "run list --site "+site+reader, "revoked")
	}
}

// Bug 6021.
func TestARepeatedRevokeSparesTheReplacement(t *testing.T) {
	u := newOperator(t, leanShape())
	renew := func() string {
		u.expect(0, "init --cluster "+u.ConfigPath()+" --renew token:reader")
		return "run list --token " + must(auth.ReadToken(u.Config, auth.ReaderToken))
	}
	u.expect(0, "revoke token:reader")
	asSecond := renew()
	repeat := u.pipe(nil, "revoke token:reader")
	serial := regexp.MustCompile(`--serial \d+`).FindString(repeat.String())
	if repeat.code != exitRefused || serial == "" {
		t.Fatalf("the repeat is not refused: %s", repeat)
	}
	u.expect(0, asSecond)

	u.expect(0, "revoke token:reader "+serial, "is revoked")
	u.expect(exitDenied, asSecond)
	asThird := renew()
	u.expect(0, "revoke token:reader "+serial, "already revoked")
	u.expect(exitNotFound, "revoke token:reader "+serial+"0", "so high")
	u.expect(0, asThird)
}
