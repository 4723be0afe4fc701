"""A second, heavier check of the guarantees, whose client and checker are in recorder/."""
