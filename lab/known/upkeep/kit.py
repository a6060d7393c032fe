"""The cluster of ../disasters/kit.py, with the steps of operations.md for a drain and those of CHANGELOG.md for the upgrade."""

from signal import SIGTERM

from disasters_kit import Site, must


class Plant(Site):
    def upgrade(self):
        self.settle()
        self.stop(self.nodes, SIGTERM)
        self.exe = None
        self.write_config()
        self.up(self.nodes)
        must("the file is applied", 60, lambda: self.apply().returncode == 0)

    def add_store(self, site, i, **keys):
        store = self.add(site, "store", i, **keys)
        self.applied()
        self.up([store])
        return store

    def drain(self, stores):
        for store in stores:
            store["line"]["draining"] = True
        self.applied()

    def drained(self, stores):
        status = " ".join(self.command("status").stdout.split())
        return all(f"{store['name']} is drained" in status for store in stores)

    def retire(self, stores, *flags):
        for store in stores:
            self.unlist(store)
        self.applied(*flags)
        self.stop(stores)
        for store in stores:
            self.nodes.remove(store)
