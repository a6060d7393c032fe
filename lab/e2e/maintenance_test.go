package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/halcyon-daq/butterfly/client"
	"github.com/halcyon-daq/butterfly/internal/command/local"
	"github.com/halcyon-daq/butterfly/internal/config/cluster"
)

func TestASiteIsStoppedForMaintenanceWithNoAlarm(t *testing.T) {
	const exitWarning = 8
	shape := leanShape()
	shape.Sites[0].Stores, shape.Sites[1].Stores = 2, 2
	s := newOperator(t, shape)
	roles := []cluster.Role{cluster.Worker, cluster.Keeper, cluster.Store, cluster.Ledger}
	atSite := func(site string, act func(string) error) {
		for _, role := range roles {
			s.each(site, role, act)
		}
	}
	s.expect(exitUsage, "maintenance begin corbel 9000h", "14 days")
	s.expect(exitNotFound, "maintenance begin readout 1h")
	o, end := s.outsider(), time.Now().Add(time.Hour).Format(time.RFC3339)
	late := o.holdUp(o.keepers()[0], 1, http.MethodPut, "/v1/sites/corbel/maintenance", `{"until": "`+end+`"}`)
	s.eventually(0, "maintenance end corbel")
	if status := late(); status/100 == 2 {
		t.Error("a beginning that was held up undid the end")
	}
	s.eventually(0, "maintenance begin corbel 1h")
	s.expect(exitRefused, "maintenance begin ridgeway 1h", "corbel is in maintenance")
	s.atBothSites(0, "status", "Its workers have drained")
	s.apply(func(c *cluster.Config) { c.FileShare /= 2 })
	s.restart(cluster.Keeper)
	s.atBothSites(0, "status --check", "Corbel is in maintenance", "Its workers have drained")

	atSite(local.Corbel, s.Kill)
	s.takeWhole(1)
	s.expect(0, "wait 1 --site ridgeway")
	s.eventually(0, "status --check --site ridgeway", "No store at Corbel has answered", "Corbel is owed 8 frames",
		"corbel-ledger-0")
	s.eventually(0, "maintenance begin corbel 5s --site ridgeway") // it ends by itself
	s.eventually(exitWarning, "status --check --site ridgeway", "Corbel does not answer")
	s.eventually(exitRefused, "maintenance begin ridgeway 1h --site ridgeway", "no store at corbel answers")

	s.eventually(0, "maintenance begin corbel 1h --site ridgeway")
	atSite(local.Corbel, s.StartNode)
	s.atBothSites(0, "status --check", "Its workers have drained", "Each site has every frame")
	atSite(local.Ridgeway, s.Kill)
	s.expect(0, "run start 2 --site corbel")
	s.send(2, "s000", 0, 1)
	until(t, func() error {
		output := client.Name{Run: 2, Pass: client.Prompt, Stream: "s000"}
		r, err := s.client.At(local.Corbel).Result(t.Context(), output)
		if err != nil || r.Site != local.Corbel {
			return fmt.Errorf("the drain should end while the other site is dark: %+v, %w", r, err)
		}
		return nil
	})
	s.eventually(exitWarning, "status --check --site corbel", "Ridgeway does not answer", "do not drain")
	s.eventually(0, "maintenance end corbel --site corbel")
	until(t, func() error {
		status, err := s.client.At(local.Corbel).Status(t.Context())
		if err == nil && status.Map.Maintenance != nil {
			t.Errorf("the maintenance goes on at the keeper that ended it: %+v", status.Map.Maintenance)
		}
		return err
	})
}
