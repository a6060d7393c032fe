"""A processing program whose output is what its setup has loaded."""

import butterfly

butterfly.serve(lambda task: task.loaded, setup=lambda settings: settings.file("the-gains").read_bytes())
