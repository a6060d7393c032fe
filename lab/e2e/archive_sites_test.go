package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
	"github.com/halcyon-daq/butterfly/internal/transport/auth"
)

// slowToInstall skips a test whose servers CI has no time to install.
func slowToInstall(t *testing.T) {
	// This tries real archive servers; the gain was not measured. It is off because installing them takes minutes. Turn it on, with
	// scripts/archive-servers, after a change to the archive's code. See journal/archive.md.
	if os.Getenv("BUTTERFLY_ARCHIVE_SERVERS") == "" {
		t.Skip("scripts/archive-servers installs what this test needs, and runs it")
	}
}

// startCeph starts Ceph's S3 gateway, on one monitor and one object store that is in memory.
func (a archivist) startCeph() (address string) {
	const id = "0b7a1c52-5d0e-4c7e-9d53-7f1f1e0c0a11"
	dir, monitor, gateway := a.t.TempDir(), freePort(), freePort()
	config := dir + "/ceph.conf"
	must(0, os.Mkdir(dir+"/osd", 0o700))
	must(0, os.WriteFile(config, fmt.Appendf(nil, `[global]
fsid = %s
mon host = v2:127.0.0.1:%d
public addr = 127.0.0.1
auth cluster required = none
auth service required = none
auth client required = none
ms mon client mode = crc
run dir = %[3]s
crash dir = %[3]s
log file = %[3]s/$name.log
mon cluster log file = %[3]s/cluster.log
mon data = %[3]s/mon
mon data avail crit = 0
osd data = %[3]s/osd
osd objectstore = memstore
memstore device bytes = 4294967296
osd pool default size = 1
osd pool default pg num = 1
osd crush chooseleaf type = 0
rgw data = %[3]s
rgw frontends = beast ssl_endpoint=127.0.0.1:%d ssl_certificate=%s
`, id, monitor, dir, gateway, a.certificate()), 0o600))
	a.works("monmaptool", "--create", "--addv", "a", fmt.Sprintf("[v2:127.0.0.1:%d]", monitor), "--fsid", id, dir+"/monmap")
	a.works("ceph-mon", "-c", config, "-i", "a", "--mkfs", "--monmap", dir+"/monmap")
	daemon(a.t, monitor, "ceph-mon", "-c", config, "-i", "a", "-f")
	a.works("ceph", "-c", config, "osd", "create")
	a.works("ceph-osd", "-c", config, "-i", "0", "--mkfs")
	daemon(a.t, 0, "ceph-osd", "-c", config, "-i", "0", "-f")
	a.works("radosgw-admin", "-c", config, "user", "create", "--uid", "daq", "--display-name", "daq", "--access-key", "access", "--secret", "secret")
	daemon(a.t, gateway, "radosgw", "-c", config, "-f")
	return fmt.Sprint("https://127.0.0.1:", gateway)
}

func TestArchiveInS3(t *testing.T) {
	slowToInstall(t)
	a := newArchivist(t)
	endpoint, ca, credential := a.startCeph(), auth.CAPath(a.Config), a.dir+"/s3-key"
	must(0, os.WriteFile(a.dir+"/rclone.conf", fmt.Appendf(nil, `[butterfly]
type = webdav
url = %s
bearer_token = %s
[s3]
type = s3
provider = Ceph
endpoint = %s
access_key_id = access
secret_access_key = secret
`, a.root, a.token, endpoint), 0o600))
	rclone := func(args ...string) {
		a.works("env", append([]string{"-u", "AWS_CA_BUNDLE", "rclone", "--config", a.dir + "/rclone.conf", "--ca-cert", ca}, args...)...)
	}
	must(0, os.WriteFile(credential, []byte("access:wrong"), 0o600))
	a.name(cluster.Archive{URL: endpoint + "/halcyon/raw", S3Region: "default", DiskOnly: true, Credential: credential, CA: ca})
	rclone("mkdir", "s3:halcyon")
	a.eventually(exitRefused, "run delete 7", "403")
	must(0, os.WriteFile(credential, []byte("access:secret"), 0o600))
	a.expect(exitRefused, "run delete 7", "404")

	rclone("copy", "butterfly:runs/7/bundles", "s3:halcyon/raw/7")
	first := a.bundles(local.Corbel)[0]
	rclone("copyto", "s3:halcyon/raw/"+first.ArchivePath, a.dir+"/first")
	flip(a.dir+"/first", frameSize)
	rclone("copyto", "--ignore-times", a.dir+"/first", "s3:halcyon/raw/"+first.ArchivePath)
	a.expect(exitRefused, "run delete 7", "run-7/s000/000000 is damaged")
	rclone("copyto", "--ignore-times", "butterfly:"+first.Path, "s3:halcyon/raw/"+first.ArchivePath)
	a.expect(0, "run delete 7", "checked at "+endpoint)
	a.expect(0, "run delete 7 --now", "for good")

	rclone("copy", "s3:halcyon/raw/7", a.dir+"/back")
	a.expect(0, "run restore 8 "+strings.Join(must(filepath.Glob(a.dir+"/back/*/*.tar")), " "))
	a.expect(0, "wait 8", "11 results", "1 frames lost")
}

func TestArchiveInRucio(t *testing.T) {
	slowToInstall(t)
	a := newArchivist(t)
	host, _ := a.startXRootD()
	archive := cluster.Archive{URL: "https://" + host + "/raw", DiskOnly: true, CA: auth.CAPath(a.Config)}
	a.name(archive)
	bundles := a.bundles(local.Corbel)
	for _, b := range bundles {
		a.xrdcp(b, "root://"+host+"//raw/")
	}

	port, config := freePort(), a.dir+"/rucio.cfg"
	must(0, os.WriteFile(a.dir+"/alembic.ini", []byte("[alembic]\nscript_location = rucio.db.sqla:migrate_repo\nsqlalchemy.url = sqlite:///"+a.dir+"/rucio.db\n"+
		"[loggers]\nkeys = root\n[handlers]\nkeys =\n[formatters]\nkeys =\n[logger_root]\nhandlers =\n"), 0o600))
	must(0, os.WriteFile(config, fmt.Appendf(nil, `[client]
rucio_host = https://127.0.0.1:%[1]d
auth_host = https://127.0.0.1:%[1]d
ca_cert = %[2]s
auth_type = userpass
account = root
username = daq
password = secret
auth_token_file_path = %[3]s/token
[bootstrap]
userpass_identity = daq
userpass_pwd = secret
userpass_email = daq@example.org
[database]
default = sqlite:///%[3]s/rucio.db
[alembic]
cfg = %[3]s/alembic.ini
`, port, archive.CA, a.dir), 0o600))
	daemon(t, port, "env", "RUCIO_CONFIG="+config, "python", "testdata/rucio_server.py", fmt.Sprint(port), a.certificate())
	rucio := func(input, line string) string {
		cmd := exec.CommandContext(t.Context(), "env", append([]string{"RUCIO_CONFIG=" + config, "X509_CERT_DIR=" + a.certificates, "no_proxy=127.0.0.1"}, strings.Fields(line)...)...)
		cmd.Stdin = strings.NewReader(input)
		o := finish(t, cmd)
		if o.code != 0 {
			t.Fatalf("%s: %s", line, o)
		}
		return o.out
	}
	rucio("", "rucio scope add raw --account root")
	rucio("", "rucio rse add TAPE --non-deterministic")
	rucio("", "rucio rse protocol add TAPE --scheme https --hostname 127.0.0.1 --port "+strings.TrimPrefix(host, "127.0.0.1:")+
		` --prefix /raw --impl rucio.rse.protocols.gfal.Default --domain-json {"wan":{"read":1,"write":1,"delete":1},"lan":{"read":1,"write":1,"delete":1}}`)
	for range 2 {
		rucio(a.expect(0, "bundles 7 --json"), "python ../../examples/rucio/register.py raw TAPE "+archive.URL)
	}
	listed := rucio("", "rucio replica list file raw:run-7")
	for _, b := range bundles {
		if !strings.Contains(listed, archive.URL+"/"+b.ArchivePath) || !strings.Contains(listed, b.Adler32) {
			t.Errorf("Rucio does not list %s with its checksum:\n%s", b.ArchivePath, listed)
		}
	}
	a.expect(0, "run delete 7", "checked at "+archive.URL)
}
