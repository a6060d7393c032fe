"""Planned work at a site."""

from datetime import UTC, datetime, timedelta

import pytest
from cluster import Cluster, until

from butterfly import StatusError


def test_only_one_site_is_in_maintenance_at_a_time(own_cluster: Cluster) -> None:
    client, later = own_cluster.client(), datetime.now(UTC) + timedelta(hours=1)

    def begins(site: str) -> bool:
        try:
            client.begin_maintenance(site, later)
        except StatusError as refusal:  # on a busy machine, the other site may seem to be out
            assert "answers" in refusal.detail
            return False
        return True

    until(lambda: begins("corbel"))
    with pytest.raises(StatusError, match="corbel is in maintenance"):
        client.begin_maintenance("ridgeway", later)
    client.end_maintenance("corbel")
    until(lambda: begins("ridgeway"))
