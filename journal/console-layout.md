# One drawing for 7 parts and for 495

## The problem
The console has to make a held-back diamond plain in the demo, and stay legible on the reference workload: 60 sources, 400
programs and 35 views. Its widest column has 180 programs. At 76 pixels each that is 15 screens, before any edge is drawn.

## The options
1. **A box for each part, with zoom.** To see the whole is to read nothing, and the one red box can be off the screen.
2. **A layout library** such as dagre or ELK. It would draw the same 180 boxes, and a copy of it would have to live in the repository,
   as the console fetches nothing and has no build step.
3. **A box for each family, with a square for each member.** A large network is large because it repeats itself for each region
   or cell. Programs at the same depth whose names begin alike are a family, and so are sources with the same relations.

Only the third was built; the others were ruled out on paper. The reference workload becomes 19 boxes in 8 columns on one screen of
1440 by 900, and every part keeps a mark of its own that takes its colour and can be clicked. A network of 30 parts or fewer is
the same drawing with families of one. Where names share nothing, a column of more than ten families becomes one box.

## Its cost
An edge between families does not say which member feeds which. The colours do, when it matters, as only the members that
wait change colour; and a click on a square lists its inputs.
