# Remembered speeds

## The questions for a cluster

One machine cannot show how unequal a hundred are, nor for how long. So, on 100 machines: does a grid that is dealt by the last nights' speeds beat the torus?
Does a new machine's timing of itself foretell them? How long do passing slowdowns last? And is a slow disk or link found?

And then, with the larger tiles: how do the balancer and the torus compare when calm, with ten slow machines, with a slow disk or link, with two zones, and after a loss?
