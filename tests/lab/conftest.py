from lab import demo, profiles
from lab.plan import Options
from lab.runtime import lab_name


def pytest_collection_modifyitems(items):
    """Records busy profiles before any test starts, since their spinners would starve it."""
    if Options().busy_profiles:
        own = [getattr(item.module, "OPTIONS", Options()) for item in items]
        for options in dict.fromkeys([Options(), demo.OPTIONS, *own]):
            if options.product:
                profiles.learned(lab_name(), options)
