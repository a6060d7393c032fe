package worker

import (
	"cmp"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// slurmPaths lists the ways to the scripts of an account's jobs, and so to their credentials: the directory in which
// Slurm keeps this machine's, and the sockets at which a process gets proof of its account, to ask for any.
// It is empty unless the credential is in such a script, which is SPOOL/jobNUMBER/slurm_script.
func slurmPaths(credential string) []string {
	job, file := filepath.Dir(credential), filepath.Base(credential)
	if file != "slurm_script" || !strings.HasPrefix(filepath.Base(job), "job") {
		return nil
	}
	paths, _ := filepath.Glob("/run/slurm*/sack.socket") // the pattern is sound
	paths = append(paths, filepath.Dir(job), "/var/run/munge", os.Getenv("SLURM_SACK_SOCKET"))
	return append(paths, mungeSockets(cmp.Or(os.Getenv("SLURM_CONF"), "/etc/slurm/slurm.conf"))...)
}

var (
	authInfo = regexp.MustCompile(`(?im)^[^#\n]*\bAuthInfo\s*=\s*"?(?:\S*socket=)?(/[^\s,"#]+)`)
	include  = regexp.MustCompile(`(?im)^\s*include\s+(\S+)`)
)

// mungeSockets gives those that a slurm.conf names in place of the usual one.
func mungeSockets(conf string) (sockets []string) {
	text, _ := os.ReadFile(conf) // nor could Slurm's commands read it
	for _, found := range authInfo.FindAllStringSubmatch(string(text), -1) {
		sockets = append(sockets, found[1])
	}
	for _, found := range include.FindAllStringSubmatch(string(text), -1) {
		name := strings.ReplaceAll(found[1], "%c", os.Getenv("SLURM_CLUSTER_NAME"))
		sockets = append(sockets, mungeSockets(within(filepath.Dir(conf), name))...)
	}
	return sockets
}
