package e2e

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"time"
)

// xrootdProgram prefers the server that .ci/run installs with ROOT. Debian's 5.5.3 crashes under load, and garbles
// answers (journal/bugs/bug-1720-xrootd-loses-answers.md).
func xrootdProgram() string {
	if newer, err := exec.LookPath("/opt/root/bin/xrootd"); err == nil {
		return newer
	}
	return "xrootd"
}

// xrootdDoor passes requests on to an XRootD server.
func xrootdDoor(host string) http.Handler {
	door := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: host})
	door.Transport = insistent{}
	return door
}

// insistent asks again for a checksum that does not come, since even XRootD 5.9 loses some of those answers. A keeper
// would do so itself, but only after five minutes. Any other silence ends in a 502, on which a keeper asks again.
type insistent struct{}

func (insistent) RoundTrip(r *http.Request) (*http.Response, error) {
	try := func(wait time.Duration) (*http.Response, error) {
		return (&http.Transport{DisableKeepAlives: true, ResponseHeaderTimeout: wait}).RoundTrip(r)
	}
	const longest = 20 * time.Second
	for wait := time.Second; r.Method == http.MethodHead && wait < longest; wait *= 2 {
		if resp, err := try(wait); !os.IsTimeout(err) {
			return resp, err
		}
	}
	return try(longest)
}
