package upgrade

import (
	"regexp"
	"slices"
)

// expectOnlyNewEvents checks that the log has what was done to the earlier release's runs since the upgrade, and none
// of their past.
func (c *cluster) expectOnlyNewEvents() {
	c.awaitWords("events", "Run 9 has settled")
	cmd, log := c.command("events")
	if err := c.network.Do(cmd.Run); err != nil {
		c.t.Fatal(err, log)
	}
	for _, event := range regexp.MustCompile(`Run (\d+).*`).FindAllStringSubmatch(log.String(), -1) {
		changed := slices.Contains([]string{"8", "9"}, event[1]) || event[0] == "Run 6 was undeleted"
		if !changed || event[0] == "Run 8 was opened" {
			c.t.Errorf("the log says: %s", event[0])
		}
	}
}
