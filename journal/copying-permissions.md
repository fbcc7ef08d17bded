# Copying permissions

## Cost

## Loose ends of sign-in
