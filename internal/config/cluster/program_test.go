package cluster

import (
	"strings"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/base/assert"
	"github.com/halcyon-daq/butterfly/internal/base/strictyaml"
)

// Bug 2123.
func TestNoProgramGetsAVariablesNameForItsValue(t *testing.T) {
	for line, taken := range map[string]bool{
		"awk|-v|gain=$BUTTERFLY_PARAM_GAIN|$BUTTERFLY_INPUT":   false,
		"reco|-c|${BUTTERFLY_RUN}":                             false,
		"python3|-c|print('$BUTTERFLY_STREAM')":                false,
		"bash|reco.sh|$BUTTERFLY_PARAM_GAIN":                   false,
		"bash|reco.sh|-c|$BUTTERFLY_PARAM_GAIN":                false,
		`sh|-c|reco "$1"|reco|$BUTTERFLY_PARAM_GAIN`:           false,
		"reco|$BUTTERFLY_INPT":                                 false,
		"reco|$BUTTERFLY_INPUT|--gains=$BUTTERFLY_FILE_GAINS":  true,
		"sh|-c|reco $BUTTERFLY_PARAM_GAIN":                     true,
		"/bin/bash|-o|pipefail|-ec|reco $BUTTERFLY_PARAM_GAIN": true,
		"bash|-ceo|pipefail|--|reco $BUTTERFLY_PARAM_GAIN":     true,
		"bash|--rcfile|env|-ic|reco $BUTTERFLY_PARAM_GAIN":     true,
		"apptainer|exec|a.sif|bash|-lc|reco $BUTTERFLY_RUN":    true,
	} {
		config := assert.Must(Parse("/f.yaml", []byte(valid)))
		config.Programs["scale"] = Program{Command: strings.Split(line, "|")}
		text := assert.Must(strictyaml.Marshal(config))
		config, err := Parse("/f.yaml", text)
		if err != nil {
			t.Fatalf("no node starts with %s (bugs 3227 and 3250): %v", line, err)
		}
		if err := config.CheckCommands(nil); (err == nil) != taken || config.CheckCommands(config.Programs) != nil {
			t.Errorf("%s gets %v", line, err)
		}
	}
	if err := (Program{Command: []string{"flock", "l", "-c", "reco $BUTTERFLY_RUN"}}).CheckExpansion(nil); err != nil {
		t.Error(err)
	}
	p := Program{Command: []string{"reco", "--gains=$BUTTERFLY_FILE_GAINS"}}
	if p.CheckExpansion(nil) == nil || p.CheckExpansion(map[string][]string{"BUTTERFLY_FILE_GAINS": {"/g"}}) != nil {
		t.Error("a task must be refused just if its pass lacks the file")
	}
}

func TestWhatAProgramMayDeclare(t *testing.T) {
	for text, problem := range map[string]string{
		`{script: "a | b", dir: d, copy: [., a], link: [a/b], stdin: pipe}`: "",
		`{command: [a], dir: d, link: []}`:                                  "",
		`{command: [a], script: b}`:                                         "only one",
		`{script: a, copy: [b]}`:                                            "dir: missing",
		`{script: a, dir: d, copy: [../calib]}`:                             "$BUTTERFLY_DIR",
		`{script: a, dir: d, link: [/etc]}`:                                 "not below dir",
		`{script: a, dir: d, link: [.]}`:                                    "not dir itself",
		`{script: a, dir: d, copy: [a/b], link: [a]}`:                       "already given",
		`{script: a, needs: {gpu: 1}}`:                                      "no worker has",
		`{script: a, needs: {gpu: 0}}`:                                      "more than 0",
		`{script: a, needs: {gpu: 1}, shared: true}`:                        "resident",
		`{script: a, stdin: tty}`:                                           "file or pipe",
		`{script: a, stdin: pipe, resident: true}`:                          "for each task",
	} {
		var p Program
		assert.Must(0, strictyaml.Decode("", []byte(text), &p).Err())
		config := assert.Must(Parse("/f.yaml", []byte(valid)))
		config.Programs["scale"] = p
		config, err := Parse("/f.yaml", assert.Must(strictyaml.Marshal(config)))
		if err != nil && (problem == "" || !strings.Contains(err.Error(), problem)) ||
			err == nil && (problem != "" || config.Programs["scale"].Link == nil) {
			t.Errorf("%s gets %v", text, err)
		}
	}
}
