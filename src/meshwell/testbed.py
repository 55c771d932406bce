"""Makes `meshwell.testbed.<name>` an alias of `meshwell_testbed.<name>`.

Nothing in `meshwell` imports this file.
"""

import importlib
import sys
from importlib.abc import Loader, MetaPathFinder
from importlib.machinery import ModuleSpec
from types import ModuleType

__path__: list[str] = []  # Only a package has submodules.


class _AliasImporter(MetaPathFinder, Loader):
    def find_spec(self, fullname: str, path: object, target: object = None) -> ModuleSpec | None:
        return ModuleSpec(fullname, self) if fullname.startswith(f"{__name__}.") else None

    def exec_module(self, module: ModuleType) -> None:
        name = module.__name__.replace(__name__, "meshwell_testbed", 1)
        sys.modules[module.__name__] = importlib.import_module(name)


sys.meta_path.insert(0, _AliasImporter())
