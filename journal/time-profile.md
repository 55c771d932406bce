# Where the time goes

The question for a separate machine: what does the main job spend its time on when nothing else uses the 32 cores, and what limits it when the load grows?
