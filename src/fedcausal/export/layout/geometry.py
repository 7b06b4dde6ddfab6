"""The constants and the array type that the stages of a layout share."""

import numpy as np
from numpy.typing import NDArray

# The web app fades the edges of a node with this many.
HUB_DEGREE = 15
MARGIN = 22.0
ASPECT_RATIO = 1.35

Points = NDArray[np.float64]
