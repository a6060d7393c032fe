package main

import (
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	xrootdConfig = `
xrd.port %[1]d
all.export /data
oss.localroot %[2]s
all.adminpath %[2]s
all.pidpath %[2]s
xrd.tls %[3]s %[4]s
xrd.tlsca noverify
xrootd.tls all
xrootd.chksum max 16 crc32c
xrootd.async off
`
	// OpenSSL would choose AES-256, which costs more than the AES-128 that Go chooses.
	opensslConfig = `
openssl_conf = init
[init]
ssl_conf = ssl
[ssl]
system_default = tls
[tls]
Ciphersuites = TLS_AES_128_GCM_SHA256
`
)

//go:embed shim/sync.c
var syncOnClose string

// runXRootD has one xrdcp for each sender and server copy all that sender's
// frames from the page cache, and compare each one's checksum with the server's.
func runXRootD(j job) (cost, error) {
	compile := exec.Command("cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", j.path("sync.so"))
	compile.Stdin = strings.NewReader(syncOnClose)
	err := errors.Join(execute(compile), j.certify(),
		os.Symlink("cert.pem", j.path("ce275665.0")), // OpenSSL finds CN=localhost by this hash
		os.WriteFile(j.path("openssl.cnf"), []byte(opensslConfig), 0o644))
	if err != nil {
		return cost{}, err
	}
	env := append(os.Environ(), "OPENSSL_CONF="+j.path("openssl.cnf"), "X509_CERT_DIR="+j.dir,
		"XRD_CPUSEPGWRTRD=0", // no checksum for each page, on top of the file's
		"XRD_CPCHUNKSIZE=1048576")
	sources, err := writeSources(j)
	if err != nil {
		return cost{}, err
	}
	var running servers
	defer running.stop()
	var copiers []*exec.Cmd
	for i := range j.copies {
		port, err := startXRootD(j, fmt.Sprint("xrootd", i), env, &running)
		if err != nil {
			return cost{}, err
		}
		for _, files := range sources {
			cmd := exec.Command("xrdcp", append([]string{"--nopbar", "--posc", "--cksum", "crc32c"}, files...)...)
			cmd.Args, cmd.Env = append(cmd.Args, fmt.Sprintf("roots://localhost:%d//data/", port)), env
			copiers = append(copiers, cmd)
		}
	}
	return running.measure(j, func() error {
		var group errgroup.Group
		for _, cmd := range copiers {
			group.Go(func() error { return execute(cmd) })
		}
		return group.Wait()
	})
}

// writeSources makes one file for each sender, with a name for each of its frames.
func writeSources(j job) (sources [senders][]string, err error) {
	for n := 0; n < j.frames && err == nil; n++ {
		name := j.path(fmt.Sprint("frame", n))
		if n < senders {
			err = os.WriteFile(name, j.newFrame(), 0o644)
		} else {
			err = os.Link(sources[n%senders][0], name)
		}
		sources[n%senders] = append(sources[n%senders], name)
	}
	return sources, err
}

func startXRootD(j job, name string, env []string, running *servers) (port int, err error) {
	if port, err = freePort(); err != nil {
		return 0, err
	}
	config := j.path(name + ".conf")
	text := fmt.Appendf(nil, xrootdConfig, port, j.path(name), j.path("cert.pem"), j.path("key.pem"))
	if err := errors.Join(os.MkdirAll(j.path(name+"/data"), 0o755), os.WriteFile(config, text, 0o644)); err != nil {
		return 0, err
	}
	cmd := exec.Command("xrootd", "-c", config)
	cmd.Env = append([]string{"LD_PRELOAD=" + j.path("sync.so"), "SYNC_DIR=" + j.path(name+"/data")}, env...)
	if os.Getuid() == 0 { // which it refuses to run as
		cmd.Args = append(cmd.Args, "-R", "nobody")
		if err := execute(exec.Command("chown", "nobody", j.dir, j.path("key.pem"), j.path(name), j.path(name+"/data"))); err != nil {
			return 0, err
		}
	}
	return port, running.start(cmd, port, j.path(name+".log"))
}
