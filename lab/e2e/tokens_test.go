package e2e

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// An issuer stands in for the collaboration's IAM.
type issuer struct {
	cluster.OIDC
	key   crypto.Signer
	keyID string
	stop  func()
}

func newKey() crypto.Signer { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

func startIssuer(t *testing.T) issuer {
	key := newKey()
	handler := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.ES256}}}
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	handler.SetIssuer(server.URL)
	ca := filepath.Join(t.TempDir(), "issuer.pem")
	must(0, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	config := cluster.OIDC{Issuer: server.URL, Audience: "https://butterfly.example", CA: ca}
	return issuer{config, key, "k", server.Close}
}

func (i issuer) token(scope string, life time.Duration) string { return i.tokenOf("ada", scope, life) }

func (i issuer) tokenOf(subject, scope string, life time.Duration) string {
	claims := map[string]any{
		"wlcg.ver": "1.0", "iss": i.Issuer, "aud": i.Audience, "sub": subject, "exp": time.Now().Add(life).Unix(),
		"scope": scope,
	}
	return oidctest.SignIDToken(i.key, i.keyID, oidc.ES256, string(must(json.Marshal(claims))))
}

func TestTokensOfAnIssuer(t *testing.T) {
	iam := startIssuer(t)
	shape := leanShape()
	shape.Tune = func(c *cluster.Config) { c.OIDC = &iam.OIDC }
	u := newUser(t, shape)
	data := noise(frameSize)
	// The file that `init` writes has no token, so each is found by discovery.
	as := func(discovery []string, code int, line string) outcome {
		t.Helper()
		cmd := u.command(line + " --connect " + filepath.Join(u.Config.Secrets, "connect.json"))
		cmd.Env = append(append(cmd.Env, "BEARER_TOKEN=", "BEARER_TOKEN_FILE=", "XDG_RUNTIME_DIR="), discovery...)
		cmd.Stdin = inputOf(t, data)
		o := finish(t, cmd)
		if o.code != code {
			t.Fatalf("butterfly %s should exit %d, but: %s", line, code, o)
		}
		return o
	}
	// holding puts a token where htgettoken and oidc-agent's users leave theirs.
	holding := func(token string) []string {
		dir := t.TempDir()
		must(0, os.WriteFile(filepath.Join(dir, fmt.Sprint("bt_u", os.Geteuid())), []byte(token+"\n"), 0o600))
		return []string{"XDG_RUNTIME_DIR=" + dir}
	}

	writer := []string{"BEARER_TOKEN=" + iam.token("storage.create:/runs/1", time.Hour)}
	controller := []string{"BEARER_TOKEN=" + iam.token("butterfly.control:/runs/1", time.Hour)}
	as(writer, exitDenied, "run start 1")
	as(controller, 0, "run start 1")
	as(writer, 0, "send 1 s000")
	as(writer, 0, "send 1 s001")
	as(writer, exitDenied, "run end 1 --frames 1")
	as(writer, exitDenied, "reprocess 1 again")
	analyst := []string{"BEARER_TOKEN=" + iam.token("compute.create", time.Hour)}
	as(analyst, exitDenied, "run end 1 --frames 1")
	as(controller, 0, "run end 1 --frames 1")
	as(writer, exitDenied, "send 12 s000")
	as(writer, exitDenied, "get 1 s000 0")
	u.eventually(0, "verify 1", "2 frames and 2 outputs")
	as(analyst, exitDenied, "reprocess 1 analysis")
	as([]string{"BEARER_TOKEN=" + iam.token("compute.create storage.read:/runs/1/streams", time.Hour)}, 0,
		"reprocess 1 analysis")

	readerFile := filepath.Join(t.TempDir(), "token")
	must(0, os.WriteFile(readerFile, []byte(iam.token("openid storage.read:/runs/1", time.Hour)), 0o600))
	reader := []string{"BEARER_TOKEN_FILE=" + readerFile}
	for _, line := range []string{"get 1 s000 0", "get 1 s000 0 --pass prompt --site ridgeway"} {
		if as(reader, 0, line).out != string(data) {
			t.Errorf("%s gave other bytes than were sent", line)
		}
	}
	for _, line := range []string{"send 1 s000 --first 1", "reprocess 1 again", "get 12 s000 0", "status"} {
		as(reader, exitDenied, line)
	}

	const everything = "storage.read:/ storage.create:/ storage.modify:/"
	as(holding(iam.token(everything, time.Hour)), 0, "status")
	as(holding(iam.token(everything, time.Hour)), exitDenied, "run delete 1")

	forger, elsewhere := iam, iam
	forger.key, elsewhere.Audience = newKey(), "https://dcache.example"
	for why, token := range map[string]string{
		"expired":   iam.token(everything, -time.Minute),
		"signature": forger.token(everything, time.Hour),
		"audience":  elsewhere.token(everything, time.Hour),
	} {
		for _, line := range []string{"get 1 s000 0", "send 1 s000 --first 1"} {
			if o := as(holding(token), exitDenied, line); !o.says("401", why) {
				t.Errorf("%s does not say %q: %s", line, why, o)
			}
		}
	}
	u.expect(0, "gaps 1", "all 2 frames are saved and here")
}

func TestAPhysicistMayReprocessButNotStopARun(t *testing.T) {
	u := newUser(t, leanShape())
	physicist := " --token " + must(auth.ReadToken(u.Config, auth.PhysicistToken))
	u.expect(0, "run start 1")
	sent := u.send(1, "s000", 0, 2)

	u.expect(0, "reprocess 1 mine"+physicist)
	if u.eventually(0, "get 1 s000 0-1 --pass mine"+physicist) != string(sent) {
		t.Error("the outputs are not the frames'")
	}
	u.expect(0, "pass cancel 1 mine"+physicist, "is cancelled")
	for _, line := range []string{
		"run start 2", "run end 1 --frames 2", "run delete 1", "send 1 s000 --first 2", "reprocess 1 prompt",
		"pass pause 1 prompt", "pass cancel 1 prompt",
	} {
		if o := u.redirect(noise(10), line+physicist); o.code != exitDenied || !o.says("403") {
			t.Errorf("butterfly %s should be forbidden, but: %s", line, o)
		}
	}
	u.expect(exitDenied, "reprocess 1 other --token "+must(auth.ReadToken(u.Config, auth.DetectorToken)), "403")
}
