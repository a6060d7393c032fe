"""Rucio's own server, on a new SQLite database: rucio_server.py PORT CERTIFICATE"""

import sys

from rucio.db.sqla.util import build_database, create_base_vo, create_root_account

build_database()
create_base_vo()
create_root_account()

from rucio.web.rest.flaskapi.v1.main import application  # noqa: E402 (it needs the database)

application.run(host="127.0.0.1", port=int(sys.argv[1]), ssl_context=(sys.argv[2], sys.argv[2]))
